# K713: a standby with other time zone data counts another day

Status: fixed.

A model tester found it, as a case that VB14's fix left. A daily limit of 1,000 had counted 900, and the ledger was switched to nodes by whose zone data midnight had since passed. Another 900 was granted.

**Cause.** A period's bounds were logged only among the account's counts. Backups and standbys copy tasks, and count anew by their own zone data.

**Fix.** From level 7, the leader that first counts money in a running period also adds its bounds to the account's settings, which are a task. That write follows the count by one entry.
A period that began below level 7 is added when a leader next looks it up and counts money in it.

**Other options.** Storing the zone's rules with the account would need no further writes. But a change of the law would then never reach the account.

**Tests.** `TestACopyWithOtherTimeZoneDataKeepsThePeriodThatHasBegun` and `TestACopyOfAnAccountsSettingsHasTheStartsOfItsPeriods`.
