# FA2: Old folders that are put back pass with no hold

Status: fixed.

An independent tester, a model, stopped all three nodes, put older folders back with no reboot, and started them without `--restored`. All 24 committed slots were granted again.

The cause: a witness that contradicted its log counted as no witness. Now such a disk is known to be old, and a majority of old or empty disks brings the
hold. [old-processes.md](../old-processes.md) has the design. `TestOldDisksThatTheirWitnessesContradictBringTheHold` shows it, and the tester's script holds.

The same mistake was made with a log that shows its own loss: one whose segments are gone, or that has a gap after its last summary. It only asked for its peers' word. So two nodes
that had lost their logs in a reboot came back from their states, a few seconds behind, with no hold. On real nodes that granted 24 of 24 slots again. Such a log now counts as an old disk too. `TestAMajorityThatHasLostItsLogsBringsTheHold` fails without that.

The cost: the hold also comes when the third disk has everything, since nothing can show that.
