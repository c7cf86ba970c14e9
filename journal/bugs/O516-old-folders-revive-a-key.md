# O516: folders from before the upgrade revive a key

Status: fixed.

A model tester found it. Folders from before the upgrade are put back, and 0.8.0 is started on them with `--restored`. No key is suspended, so one that was revoked since works again.

**Cause.** A recovery suspended keys only from level 6, and it comes before the level rises.

**Fix.** It suspends them at every level. In the middle of an upgrade, vouch through an upgraded node and for one, since 0.7.0 does not record whose key to spare. `key confirm` needs level 5.

**Test.** `TestALossSuspendsTheKeysOfAnEarlierLevelToo`.
