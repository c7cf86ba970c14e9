# H9: a reopened step misses an old effect that has turned up

Status: fixed.

An independent tester, a model, found it. A cancelled room came back as a DUPLICATE after its step had finished, over 64 KiB of history after its grant. The reopened step did not inherit it.

A finished step remembers only the early claims that held a slot then. One that turns up later is STRAY or DUPLICATE, and so in memory, and a reopening now looks
through those. My first try used the index by step, which has no duplicates. The scenario's reloaded copy showed that.

`internal/server/ledger/testdata/scenarios/retried_changes.txt` shows it, and failed before the fix.
