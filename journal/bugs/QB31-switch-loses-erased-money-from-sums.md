# QB31: a switch loses erased tasks' money from sums

Status: fixed.

An independent tester (a model) found it. `spending` gave 700 for a period before a planned switch, and 300 after it. After two switches, a feed's reader got a replay, which lacked the same 400.

**Cause.** Only a feed's readers used the archives, and a second switch did not copy them.

**Fix.** A switch archives the archives too. The directory knows how many partitions each earlier cluster had, and so where each archive lies. A cursor goes through the clusters in turn,
by the numbers that its batches first had.

A sum first asks the feeds whether they cover its period, the newest cluster's first, and then reads them all. The choice cannot be left to each partition: an archive spans several new ones,
so one that read its tasks would count some entries twice. If there is a gap, tasks are read, as for any period that a feed does not cover.

Test: `TestSumsAndReadersKeepErasedTasksThroughThreeSwitches`. The simulator switches only once.
