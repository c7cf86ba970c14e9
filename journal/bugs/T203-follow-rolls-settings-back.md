# T203: `follow` rolls the standby's keys and settings back

Status: fixed.

A tester (a model) found it in 0.7.0. The first cluster's folders were put back. A restarted `follow` copied the old catalog over the standby's, and a promotion then revived a key and erased a trip.

**Cause.** A relay compared a catalog only with those that the same process had read. The standby took any higher version, and a recovery skips to one.

**Fix.** The standby's directory refuses a catalog that lacks a change which it has. A relay reads the standby's catalog before each reading of the first cluster's, and so also notices a version that was used again. The comparison now covers retentions and the audit log, for backups too.

**Test.** `TestKeysAndSettingsLastThroughEveryWayOfCopying`, with "a promotion after the first cluster has gone back", and `TestACatalogThatLacksAChangeContinuesNone`.
