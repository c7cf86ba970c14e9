# K1: a replica that fetches a lost log entry keeps an erased payload

Status: fixed.

A tester (a model) found it. The fix of [J11](J11-stuck-partition-pins-the-log.md) caused it. A node with one bad log entry started while its peers were down, for as long as a round of erasure takes. The payload then stayed in its log, and no erasure was owed.

**Cause.** The round carried all the replica's entries, and settled the debt. Only a mended state owed a new round, and fetching an entry writes nothing to the state.

**Fix.** A round that has carried entries leaves a new debt, in the write that settles the old one.

**Cost.** Rounds repeat for as long as a replica is damaged.

**Test.** `TestAReplicaThatHasFetchedALostEntryErasesWhatItCarried` failed without the fix.
