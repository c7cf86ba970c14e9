# For promtool test rules: a healthy cluster is quiet, and each fault fires its own alert.
rule_files: [../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      # All is well for 30 minutes. Then b dies with its partitions, and the rest goes wrong at a.
      - { series: 'up{job="intentledger", instance="a"}', values: 1x60 0x10 }
      - { series: 'up{job="intentledger", instance="b"}', values: 1x30 0x40 }
      - { series: 'intentledger_partitions{instance="a"}', values: 8x60 }
      - { series: 'intentledger_partitions_led{instance="a"}', values: 4x60 }
      - { series: 'intentledger_partitions_led{instance="b"}', values: 4x30 stale }
      - { series: 'intentledger_directory_led{instance="a"}', values: 1x30 0x30 }
      - { series: 'intentledger_claims_waiting{state="duplicate"}', values: 0x30 1x30 }
      - { series: 'intentledger_provider_oldest_claim_seconds{provider="p"}', values: 2x30 60+60x30 }
      - { series: 'intentledger_provider_chores_queued{provider="p"}', values: 5x60 }
      - { series: 'intentledger_provider_batches_out{provider="p"}', values: 1x30 0x30 }
      - { series: 'intentledger_provider_chores_unattended{provider="p"}', values: 0x31 5x29 }
      - { series: 'intentledger_operations_total{method="Begin", outcome="ok"}', values: 0+100x60 }
      - { series: intentledger_lease_expiries_total, values: 0+1x30 40+10x30 }
      - { series: intentledger_replicas_waiting, values: 0x30 2x30 }
      - { series: intentledger_elections_won_total, values: 4x30 10+10x30 }
      - { series: 'intentledger_log_sync_seconds_bucket{le="0.004"}', values: 0+100x30 3000x30 }
      - { series: 'intentledger_log_sync_seconds_bucket{le="0.256"}', values: 0+100x60 }
      - { series: 'intentledger_log_sync_seconds_bucket{le="+Inf"}', values: 0+100x60 }
      - { series: intentledger_attempts_shed_total, values: 0x30 9+9x30 }
      - { series: intentledger_damage_found_total, values: 0x30 1x30 }
      - { series: intentledger_effects_unfounded, values: 1x30 1x30 } # At first, each for a moment only.
      - { series: intentledger_oldest_claim_seconds, values: 2x30 60+60x30 }
      - { series: intentledger_calls_hanging, values: 0x30 1x30 }
      - { series: intentledger_holes, values: 0x30 3x30 }
    promql_expr_test:
      - { expr: "count_over_time(ALERTS[30m])", eval_time: 30m, exp_samples: [] }
      - expr: count(ALERTS{alertstate="firing", alertname!="IntentledgerAllNodesDown"})
        eval_time: 60m
        exp_samples: [{ value: 16 }]
      - expr: count(ALERTS{alertstate="firing", alertname="IntentledgerAllNodesDown"})
        eval_time: 65m
        exp_samples: [{ value: 1 }]
  - interval: 1m
    input_series:
      # At a, the scrub keeps finishing. At b it never does.
      - { series: 'intentledger_member{instance="a"}', values: 1x4400 }
      - { series: 'intentledger_member{instance="b"}', values: 1x4400 }
      - { series: 'intentledger_scrub_finished_timestamp_seconds{instance="a"}', values: 0+60x4400 }
      - { series: 'intentledger_scrub_finished_timestamp_seconds{instance="b"}', values: 0x4400 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="IntentledgerScrubBehind"})
        eval_time: 73h
        exp_samples: [{ labels: '{instance="b"}', value: 1 }]
  - interval: 1m
    input_series:
      # Both owe an erasure, but only b has owed it for longer than its bound.
      - { series: 'intentledger_erase_within_seconds{instance="a"}', values: 86400x20 }
      - { series: 'intentledger_erase_within_seconds{instance="b"}', values: 600x20 }
      - { series: 'intentledger_erasure_owed_seconds{instance="a"}', values: 0+60x20 }
      - { series: 'intentledger_erasure_owed_seconds{instance="b"}', values: 0+60x20 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="IntentledgerErasureOverdue"})
        eval_time: 15m
        exp_samples: [{ labels: '{instance="b"}', value: 1 }]
  - interval: 1m
    input_series:
      # The clock starts at 0. b's certificate has 29 days left, and c's authority 179. a refuses its files only for a moment.
      - { series: 'intentledger_certificate_expiry_timestamp_seconds{instance="a"}', values: 2678400x20 }
      - { series: 'intentledger_certificate_expiry_timestamp_seconds{instance="b"}', values: 2505600x20 }
      - { series: 'intentledger_authority_expiry_timestamp_seconds{instance="a"}', values: 15638400x20 }
      - { series: 'intentledger_authority_expiry_timestamp_seconds{instance="c"}', values: 15465600x20 }
      - { series: 'intentledger_certificates_refused{instance="a"}', values: 0x13 1x7 }
      - { series: 'intentledger_certificates_refused{instance="b"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", alertname=~"IntentledgerCertificate.*"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="IntentledgerCertificateExpiring", instance="b"}', value: 1 }
          - { labels: '{alertname="IntentledgerCertificateExpiring", instance="c"}', value: 1 }
          - { labels: '{alertname="IntentledgerCertificatesRefused", instance="b"}', value: 1 }

  - name: a node is cut from its peers, and can still be scraped
    interval: 1m
    input_series:
      - { series: 'up{job="intentledger", instance="a"}', values: 1x10 }
      - { series: 'intentledger_peers_silent{instance="a"}', values: 0x4 2x5 }
    promql_expr_test:
      - { expr: 'count by (alertname) (ALERTS)', eval_time: 4m }
      - expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 7m
        exp_samples: [{ labels: '{alertname="IntentledgerPeersSilent"}', value: 1 }]

  - name: partitions are held
    interval: 1m
    input_series:
      - &up { series: 'up{job="intentledger", instance="a"}', values: 1x900 }
      - { series: 'intentledger_partitions_on_hold{instance="a"}', values: 0x4 12x5 }
    promql_expr_test:
      - { expr: *firing, eval_time: 4m }
      - { expr: *firing, eval_time: 6m, exp_samples: [{ labels: '{alertname="IntentledgerPartitionsOnHold"}', value: 1 }] }

  - name: a backup reports to a, then to b once a has restarted, and then stops
    interval: 1m
    input_series:
      - *up
      - { series: 'intentledger_backup_timestamp_seconds{instance="a"}', values: 0+60x5 0x15 }
      - { series: 'intentledger_backup_timestamp_seconds{instance="b"}', values: 0x5 360+60x2 0x12 }
    promql_expr_test:
      - { expr: *firing, eval_time: 18m }
      - { expr: *firing, eval_time: 19m, exp_samples: [{ labels: '{alertname="IntentledgerBackupStale"}', value: 1 }] }

  - name: a standby falls behind
    interval: 1m
    input_series:
      - *up
      - { series: 'intentledger_standby_behind_seconds{instance="a"}', values: 0.3x4 60+60x15 }
      - { series: 'intentledger_backup_timestamp_seconds{instance="a"}', values: 0x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 4m }
      - { expr: *firing, eval_time: 7m, exp_samples: [{ labels: '{alertname="IntentledgerStandbyBehind"}', value: 1 }] }
      - { expr: *firing, eval_time: 15m, exp_samples: [{ labels: '{alertname="IntentledgerStandbyBehind"}', value: 1 }] }

  - name: of two unnamed providers that are busy, one loses its worker
    interval: 1m
    input_series:
      - *up
      - { series: 'intentledger_provider_chores_queued{instance="a"}', values: 15x20 }
      - { series: 'intentledger_provider_batches_out{instance="a"}', values: 1x20 }
      - { series: 'intentledger_provider_chores_unattended{instance="a"}', values: 0x9 10x10 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m }
      - { expr: *firing, eval_time: 14m, exp_samples: [{ labels: '{alertname="IntentledgerChoresUnclaimed"}', value: 1 }] }

  - name: a worker's batches are out too briefly for a scrape
    interval: 1m
    input_series:
      - *up
      - { series: 'intentledger_provider_chores_queued{instance="a", provider="p"}', values: 200x20 }
      - { series: 'intentledger_provider_batches_out{instance="a", provider="p"}', values: 0x20 }
      - { series: 'intentledger_provider_chores_unattended{instance="a", provider="p"}', values: 0x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 14m }

  - name: a provider fails too few calls in each partition for an outage
    interval: 1m
    input_series:
      - *up
      - { series: 'intentledger_partitions{instance="a"}', values: 48x20 }
      - { series: 'intentledger_partitions_led{instance="a"}', values: 48x20 }
      - { series: 'intentledger_provider_failed_calls{instance="a", provider="p"}', values: 0x4 5x4 20x10 }
      - { series: 'intentledger_provider_failed_calls{instance="b", provider="p"}', values: 0x4 5x4 20x10 }
    promql_expr_test:
      - { expr: *firing, eval_time: 8m }
      - { expr: *firing, eval_time: 12m, exp_samples: [{ labels: '{alertname="IntentledgerProviderDown"}', value: 1 }] }

  - name: damage is found before the first scrape
    interval: 1m
    input_series:
      - *up
      - { series: 'intentledger_damage_found_total{instance="a"}', values: 1x900 }
    promql_expr_test:
      - { expr: *firing, eval_time: 2m, exp_samples: [{ labels: '{alertname="IntentledgerDamageFound"}', value: 1 }] }
      - { expr: *firing, eval_time: 7h }

  - name: a backlog of retention grows, while a long rebuild gets on
    interval: 1m
    input_series:
      - *up
      - { series: 'intentledger_job_backlog{instance="a", unit="tasks", work="retention"}', values: 0x39 1000+1000x80 0x30 }
      - { series: 'intentledger_job_backlog{instance="a", unit="bytes", work="rebuild"}', values: 0x39 9000-10x120 }
    promql_expr_test:
      - { expr: *firing, eval_time: 70m }
      - { expr: *firing, eval_time: 95m }
      - { expr: *firing, eval_time: 105m, exp_samples: [{ labels: '{alertname="IntentledgerJobBehind"}', value: 1 }] }
      - { expr: *firing, eval_time: 130m }
  - interval: 1m
    input_series:
      # a is sick once, for a moment. b fails a trial every three minutes. The disk of c stalls for an eighth of the time.
      - { series: 'intentledger_sick{instance="a", cause="packet_loss"}', values: 0x5 1 0x14 }
      - { series: 'intentledger_sick{instance="b", cause="cpu"}', values: 1 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'intentledger_held_up_ratio{instance="a", cause="disk"}', values: 0.01x20 }
      - { series: 'intentledger_held_up_ratio{instance="c", cause="disk"}', values: 0.12x20 }
    promql_expr_test:
      - expr: count by (alertname, instance, cause) (last_over_time(ALERTS{alertstate="firing", instance!=""}[15m]))
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="IntentledgerNodeIsSick", instance="b", cause="cpu"}', value: 1 }
          - { labels: '{alertname="IntentledgerSlowDisk", instance="c"}', value: 1 }
  - interval: 1m
    input_series:
      # The disk of a is steady. That of b loses 1 a minute, and c is below its reserve.
      - { series: 'intentledger_disk_free_bytes{instance="a"}', values: 400x480 }
      - { series: 'intentledger_disk_free_bytes{instance="b"}', values: 3000-1x480 }
      - { series: 'intentledger_disk_free_bytes{instance="c"}', values: 50x480 }
      - { series: 'intentledger_disk_reserve_bytes{instance="a"}', values: 100x480 }
      - { series: 'intentledger_disk_reserve_bytes{instance="b"}', values: 100x480 }
      - { series: 'intentledger_disk_reserve_bytes{instance="c"}', values: 100x480 }
      - { series: 'intentledger_disk_short{instance="b"}', values: 0x480 }
      - { series: 'intentledger_disk_short{instance="c"}', values: 1x480 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", instance!=""})
        eval_time: 8h
        exp_samples:
          - { labels: '{alertname="IntentledgerDiskIsFillingUp", instance="b"}', value: 1 }
          - { labels: '{alertname="IntentledgerDiskIsFillingUp", instance="c"}', value: 1 }
          - { labels: '{alertname="IntentledgerDiskIsFull", instance="c"}', value: 1 }
  - interval: 1m
    input_series:
      # Each fault names its node or provider. The one sick minute of "brief" is no alert.
      - { series: 'up{job="intentledger", instance="a"}', values: 1x20 }
      - { series: 'intentledger_sick{instance="lossy", cause="packet_loss"}', values: 0x5 1x15 }
      - { series: 'intentledger_sick{instance="starved", cause="cpu"}', values: 0x5 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 }
      - { series: 'intentledger_sick{instance="brief", cause="cpu"}', values: 0x12 1 0x7 }
      - { series: 'intentledger_held_up_ratio{instance="stalling", cause="disk"}', values: 0x5 0.11x15 }
      - { series: 'intentledger_disk_short{instance="full"}', values: 0x5 1x15 }
      - { series: 'intentledger_attempts_shed_total{instance="surging"}', values: 0x5 100+100x15 }
      - { series: 'intentledger_provider_outage_seconds{instance="a", provider="air"}', values: 0x5 60+60x15 }
      - { series: 'intentledger_replicas_waiting{instance="rebooted"}', values: 0x10 4x10 }
      - { series: 'intentledger_partitions{instance="a"}', values: 4x20 }
      - { series: 'intentledger_partitions_led{instance="a"}', values: 4x10 0x10 }
    promql_expr_test:
      - expr: count by (alertname, instance, cause, provider) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="IntentledgerNodeIsSick", instance="lossy", cause="packet_loss"}', value: 1 }
          - { labels: '{alertname="IntentledgerNodeIsSick", instance="starved", cause="cpu"}', value: 1 }
          - { labels: '{alertname="IntentledgerSlowDisk", instance="stalling"}', value: 1 }
          - { labels: '{alertname="IntentledgerDiskIsFull", instance="full"}', value: 1 }
          - { labels: '{alertname="IntentledgerSheddingAttempts", instance="surging"}', value: 1 }
          - { labels: '{alertname="IntentledgerProviderDown", provider="air"}', value: 1 }
          - { labels: '{alertname="IntentledgerNodeCannotRejoin", instance="rebooted"}', value: 1 }
          - { labels: '{alertname="IntentledgerPartitionsDown"}', value: 1 }
