# Q17: a step that was retried stays listed as dead

Status: fixed.

The simulator found it, in 60 of about 17,000 seeds, after the fix of Q6. An undone step was listed, and was then reopened while the step that undid it was still running.
Its cancelled effect stayed on the list for good.

A retry left the listing alone unless that other step had finished, in case the listing was for that one's death. But a step that is live has not died, and its
`Finish` clears nothing. The retry now clears it then too. Both models had the same rule, and follow.

Test: the last transcript of `internal/server/ledger/testdata/scenarios/overtaken.txt`. It costs nothing.
