# K28: a turn passes for the repeat of what it takes away

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. It cancelled a room, and repeated its amendment or its charge. The cancel was sent, and the repeat then refused.

**Cause.** Repeats were matched against effects that the turn's earlier calls remove.

**Fix.** They no longer are. Mending the search among a retry's calls was not enough, since a named base leads to its successor too.

**Test.** `turn_changes.txt` in `internal/server/ledger/testdata/scenarios`.
