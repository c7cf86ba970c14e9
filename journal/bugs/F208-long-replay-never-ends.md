# F208: a replay that outlasts `--keep` never ends

Status: fixed.

A model tester found it on real nodes. It began again and again, and the reader never got half of the entries.

**Cause.** A replay did not move the reader's place among the batches, so that place expired.

**Fix.** Each page of a replay also has the partition's new stored batches.

**Test.** `TestAReplayThatOutlastsTheKeptBatchesKeepsItsPlace`.
