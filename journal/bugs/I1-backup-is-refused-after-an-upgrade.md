# I1: a backup stops for good after a rolling upgrade

Status: fixed.

A tester (a model) found it in 0.3.0. After `provider set` through an upgraded node, while one of 0.2.0 led the directory, `backup` said that the cluster had lost writes.

The old leader did not know `if_version`, and stored it with the settings. A new node leaves it out, so one version seemed to have two contents. The backup now
compares settings as the directory reads them, which also covers the folders that already hold the field.

Test: `TestTheConditionThatAnOldLeaderStoredIsNoPartOfTheSettings` in `internal/tools/backup`.
