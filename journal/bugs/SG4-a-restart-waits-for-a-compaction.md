# SG4: a restart waits for a compaction

Status: fixed.

A node with 20 million tasks took 25 s to serve after a kill. With 6 million, five of six kills just after a rebuild took 9 to 14 s, and the sixth 0.6 s.
Pebble's `Open` starts a compaction that is due, and then waits for it before it lists its obsolete files. Ours rest for three quarters of their time.

I first blamed the removal of the files that the kill had left. A stack dump of a slow start showed the wait.

**Fix.** A compaction is cancelled while the store opens, and Pebble starts it again afterwards.

Test: `TestAnOpeningDoesNotWaitForTheCompactionThatIsDue`.
