# C3: a turn passes with equal calls by two tools for one slot

Status: fixed.

An independent tester (a model) found it in 0.4.0. The first call was sent, and the second was then DIFFERS.

**Cause.** Level 3 made the tool a part of a call, but a turn compared its own calls without it. Both now use `sameTool`.

**Test.** `turn_changes.txt` in `internal/server/ledger/testdata/scenarios`.
