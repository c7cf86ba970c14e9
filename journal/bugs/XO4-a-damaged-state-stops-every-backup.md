# XO4: one damaged state stops every backup

Status: fixed.

A model tester flipped a bit in the oldest `.state` file. Every run then failed, even with `--keep 0`, while `restore --check` found nothing.

**Cause.** A run read all states before it wrote, and failed on any.

**Fix.** A damaged state is dropped with a warning, and its files go once the run has caught up. `--check` reads each `.state` file.

**Test.** `TestADamagedStateStopsNoBackup`.
