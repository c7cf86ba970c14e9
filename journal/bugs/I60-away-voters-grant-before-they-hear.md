# I60: nodes that were away during a recovery grant slots before they hear of it

Status: open.

A tester (a model) found it while trying to break the fix of [I41](I41-two-sole-voters-serve-after-a-recovery.md). 0.4.0 has it too. A partition was put back from before a move, and released, while the nodes that it had moved to were down. Started normally, those served the lost history for a second, and granted taken slots again.

**Cause.** They have a majority among themselves, and hear of the new directory only a second after they start.

No fix was tried. After any start, a group could wait for each member's word, or its silence. Until then, empty the folders of such nodes.

Test: `test/known/run.py I60`.
