# T212: a promoted standby lacks settings from before its time

Status: fixed.

A tester (a model) found it in 0.7.0. Providers that were set in the last half second before the printed time were missing.

**Cause.** The time came from the partitions alone, and the catalog is copied apart from them.

**Fix.** A relay reports no time later than that of its last copy of the catalog. A standby therefore shows up to half a second more lag.

**Test.** `TestKeysAndSettingsLastThroughEveryWayOfCopying`, with "a promotion".
