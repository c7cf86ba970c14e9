# N602: a reopened step that is stuck is not listed

Status: fixed.

The model of the rules found it, with seed 889. The attempt that reopened a step was refused over its room, and gave up.

**Cause.** Only later attempts counted as stuck.

**Fix.** Any attempt does.

**Test.** `stopped.txt` among the ledger's scenarios.
