# Example Prometheus alerts for one cluster, whose nodes are all in the job "intentledger".
# docs/monitoring.md describes the metrics.
groups:
  - name: intentledger-claims
    rules:
      # Claims are counted at no node while their partition changes leader, so these look back a little.
      - alert: IntentledgerDuplicateEffect
        expr: max(max_over_time(intentledger_claims_waiting{state="duplicate"}[2m])) > 0
        labels: { severity: page }
        annotations:
          summary: An effect stands that should not, and its provider will not undo it.
          action: Get it undone some other way, then settle it as CANCELLED in the console.

      - alert: IntentledgerRuleFault
        expr: sum(increase(intentledger_rule_faults_total[1h])) > 0
        labels: { severity: page }
        annotations:
          summary: A request was refused over a bug in the ledger's own rules.
          action: The node's log names the task. Look at that task in the console, and report the log's entry as a bug.

      - alert: IntentledgerEffectCameLate
        expr: sum(increase(intentledger_late_effects_total[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: An effect turned up after its claim was voided, so its slot may have been booked twice for a while.
          action: The node's log names the provider. Lengthen its late-call bound, and compare its statement with the ledger.

      - alert: IntentledgerAccountOverrun
        expr: sum(increase(intentledger_account_overruns_total[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: An account has gone past its limit, or two tasks hold one slot.
          action: The console's page of accounts lists it. Refund or cancel what is too much, or raise the limit.

      # A step usually deals with an unfounded effect in seconds, so only one that stays is worth a ticket.
      - alert: IntentledgerEffectUnfounded
        expr: sum(max_over_time(intentledger_effects_unfounded[2m])) > 0 and max(max_over_time(intentledger_oldest_claim_seconds[2m])) > 300
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: An effect has a loose end, such as a charge whose booking has gone, so a trip's money may be wrong.
          action: intentledger claims lists it. Cancel or amend it, or settle it as CANCELLED or KEPT.

      - alert: IntentledgerCallHangs
        expr: sum(max_over_time(intentledger_calls_hanging[2m])) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Calls have been hanging for minutes, while their attempts keep their leases.
          action: intentledger claims lists them, and intentledger fence ends an attempt.

      - alert: IntentledgerClaimParked
        expr: max by (ledger_namespace, provider) (max_over_time(intentledger_provider_oldest_claim_seconds[2m])) > 600
        labels: { severity: ticket }
        annotations:
          summary: 'A claim at {{ or $labels.provider "an unnamed provider" }} has waited for {{ $value | humanizeDuration }}.'
          action: The console's review queue, or intentledger claims --min-age 10m, says why.

      # Each partition counts failed calls for itself. They add up to half the partitions' number once a quarter of the calls fail.
      - alert: IntentledgerProviderDown
        expr: >
          max by (ledger_namespace, provider) (max_over_time(intentledger_provider_outage_seconds[1m])) > 30
          or sum by (ledger_namespace, provider) (intentledger_provider_failed_calls{provider!=""} and intentledger_provider_failed_calls offset 1m > 0)
          > scalar(10 + max(intentledger_partitions) / 2)
        labels: { severity: page }
        annotations:
          summary: 'Calls to {{ or $labels.provider "an unnamed provider" }} have been failing.'
          action: Restore the provider, or your tools' access to it, and keep its workers running. The backlog then drains by itself. See docs/providers.md.

      - alert: IntentledgerChoresUnclaimed
        expr: sum by (ledger_namespace, provider) (intentledger_provider_chores_unattended) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: 'Chores of {{ or $labels.provider "an unnamed provider" }} are due, and no worker takes them.'
          action: Start the provider's worker. Until then the affected tasks make no new claims.

      - alert: IntentledgerLeasesExpire
        expr: >
          sum(rate(intentledger_lease_expiries_total[5m]))
          > 0.05 * sum(rate(intentledger_operations_total{method="Begin", outcome="ok"}[5m]))
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: More than one attempt in twenty loses its lease.
          action: Look for agents that crash, stall or cannot reach the ledger.

  - name: intentledger-cluster
    rules:
      - alert: IntentledgerPartitionsDown
        expr: max(intentledger_partitions) - sum(intentledger_partitions_led) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} partitions have no leader that can be scraped."
          action: intentledger status says what each waits for.

      - alert: IntentledgerPartitionsOnHold
        expr: sum(max_over_time(intentledger_partitions_on_hold[1m])) > 0
        labels: { severity: page }
        annotations:
          summary: Partitions are held or being restored, and grant nothing.
          action: Finish the restore, reconcile with the providers, and run intentledger release-hold. See docs/backup.md.

      # A node forgets the backup's time when it restarts, hence the range. If you back up only nightly, raise the 300 s.
      # A standby cannot be backed up.
      - alert: IntentledgerBackupStale
        expr: >-
          time() - max(max_over_time(intentledger_backup_timestamp_seconds[2d])) > 300
          unless max(intentledger_standby_behind_seconds) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The backup is stale, or there is none, so a restore would forget effects.
          action: See that intentledger backup --follow runs, and read what it says. See docs/backup.md.

      - alert: IntentledgerStandbyBehind
        expr: max(intentledger_standby_behind_seconds) > 30
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The standby is behind, so a promotion would lose more writes.
          action: See that intentledger standby follow runs, and read what it says. See docs/standby.md.

      - alert: IntentledgerDirectoryDown
        expr: sum(intentledger_directory_led) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The directory has no leader, so providers, keys and members cannot change.

      - alert: IntentledgerNodeDown
        expr: up{job="intentledger"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down, or refuses the scraper's key."

      - alert: IntentledgerPeersSilent
        expr: intentledger_peers_silent > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} gets no answer from {{ $value }} nodes, so partitions run on fewer copies."
          action: intentledger status shows which. If they are up, check their peer port and their release.

      - alert: IntentledgerAllNodesDown
        expr: absent(up{job="intentledger"} == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No node can be scraped, so no other alert can fire.

      - alert: IntentledgerReplicasWait
        expr: intentledger_replicas_waiting > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Replicas on {{ $labels.instance }} have not taken full part for 15 minutes."
          action: intentledger status says what each waits for. See docs/recovery.md.

      - alert: IntentledgerNodeCannotRejoin
        expr: intentledger_replicas_waiting > 0 and on () max(intentledger_partitions) - sum(intentledger_partitions_led) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Partitions are down, and {{ $labels.instance }} may not vote in them. After a reboot, it cannot show that its disk is not an old copy."
          action: Bring the missing node back, or see "A reboot beside a lost node" in docs/recovery.md.

      - alert: IntentledgerLeadersFlap
        expr: sum(increase(intentledger_elections_won_total[10m])) > 3 * max(intentledger_partitions)
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Leaders keep changing. Look for a starved node, a slow disk or a lossy network.

      # A node that looks well while it leads nothing is sick only now and then, for some seconds of each trial.
      - alert: IntentledgerNodeIsSick
        expr: max_over_time(intentledger_sick[5m]) == 1
        for: 6m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is much worse than its peers, and leads nothing. The cause is {{ $labels.cause }}."
          action: The others carry its load. See "A sick node" in docs/recovery.md.

      - alert: IntentledgerDiskIsFillingUp
        expr: >
          intentledger_disk_free_bytes < 3 * intentledger_disk_reserve_bytes
          or predict_linear(intentledger_disk_free_bytes[6h], 2 * 86400) < intentledger_disk_reserve_bytes
            and intentledger_disk_free_bytes offset 6h
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is near its reserve, or will be within two days."
          action: Replicas fill alike, so look at all nodes. See "A full disk" in docs/recovery.md.

      - alert: IntentledgerDiskIsFull
        expr: max_over_time(intentledger_disk_short[2m]) == 1
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is below its reserve. Partitions that need it refuse new tasks."
          action: Make room, and service returns by itself. See "A full disk" in docs/recovery.md.

      - alert: IntentledgerSlowDisk
        expr: >
          histogram_quantile(0.99, rate(intentledger_log_sync_seconds_bucket[5m])) > 0.1
          or intentledger_disk_stalled == 1
          or max without (cause) (intentledger_held_up_ratio{cause="disk"}) > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} hangs, stalls again and again, or takes over 100 ms to sync."
          action: Commits go on from the other replicas' disks. See "A sick node" in docs/recovery.md.

      # A start can find damage before the node's first scrape, and increase does not see that.
      - alert: IntentledgerDamageFound
        expr: >
          increase(intentledger_damage_found_total[6h]) > 0
          or (intentledger_damage_found_total > 0 unless last_over_time(intentledger_damage_found_total[6h] offset 6h))
          or intentledger_data_set_aside == 1
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} did not hold what was written to it."
          action: The node mends itself, and its log names the files. Check the disk, and replace it if this happens again.

      - alert: IntentledgerHolesStayOpen
        expr: intentledger_holes > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "Records that {{ $labels.instance }} lost to damage have not been mended for 10 minutes."
          action: Bring back any node that is down, since it may hold the last good copy. See docs/recovery.md.

      # For the default --scrub-every of 24h. A node that has never finished a pass reports the time 0.
      - alert: IntentledgerScrubBehind
        expr: intentledger_member == 1 and time() - intentledger_scrub_finished_timestamp_seconds > 48 * 3600
        for: 24h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has not finished a scrub for days, so damage could go unnoticed."

      - alert: IntentledgerJobBehind
        expr: intentledger_job_backlog{work=~"retention|rebuild|backup"} >= (intentledger_job_backlog offset 30m > 0)
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "The backlog of {{ $labels.work }} on {{ $labels.instance }} has not shrunk for an hour."
          action: If intentledger_job_time_ratio is near 0.1, new work leaves the node no time, so add nodes. See docs/storage.md.

      - alert: IntentledgerErasureOverdue
        expr: intentledger_erasure_owed_seconds > intentledger_erase_within_seconds
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} still has deleted payloads in its files, past its --erase-within."
          action: Look in `intentledger status` for a replica of that node that waits. See docs/review.md.

      - alert: IntentledgerSheddingAttempts
        expr: rate(intentledger_attempts_shed_total[2m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} turns new attempts away: it is overloaded, or a node is short of memory or of room on its disk."
          action: Work under way goes on, and the backlog follows. If this lasts, see "Overload" in docs/operations.md.

      - alert: IntentledgerCertificateExpiring
        expr: >-
          intentledger_certificate_expiry_timestamp_seconds - time() < 30 * 86400
          or intentledger_authority_expiry_timestamp_seconds - time() < 180 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days, or its authority within 180."
          action: Renew it, which needs no restart. See docs/security.md.

      - alert: IntentledgerCertificatesRefused
        expr: intentledger_certificates_refused == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot use the certificates in its folder, and may not start again with them."
          action: Its log says why, after "keeping the old certificates".
