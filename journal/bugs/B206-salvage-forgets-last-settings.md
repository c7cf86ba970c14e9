# B206: a salvage forgets the last settings

Status: fixed.

A tester (a model) found it in 0.7.0. All nodes were killed just after an operator's changes. Their sound folders were salvaged with no warning, and the changes were gone.

**Cause.** The directory came from the states alone, which are a second or two behind the log.

**Fix.** The directory's log is replayed. If it has a gap, or most replicas' logs are missing, the command says that the keys and settings may lack their last changes.

**Test.** `TestKeysAndSettingsLastThroughEveryWayOfCopying`, with "a salvage".
