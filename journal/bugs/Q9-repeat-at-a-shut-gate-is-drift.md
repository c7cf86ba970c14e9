# Q9: the repeat of an amendment is DRIFT while the gate is shut

Status: fixed.

An independent tester, a model, found it. At a shut gate a repeat was judged as a new call, and the rule for a new amendment came before the gate's.

A repeat is now UNRESOLVED there, and waits. `internal/server/ledger/testdata/scenarios/retried_changes.txt` shows it, and failed before the fix. The fix has no cost.
