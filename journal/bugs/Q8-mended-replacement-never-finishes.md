# Q8: a replacement that another step has made never finishes

Status: fixed.

An independent tester, a model, found it. A change's new charge was declined, and a payment step then made that very charge. Each retry of the change was CONFLICT.

The retry's claim followed the charge that it had cancelled, and a claim with a base never met the effect in its slot. It does now, if its step cancelled that base
to make room. So it is handed the same call, and is UNDONE if it would replace the later step's.

`internal/server/ledger/testdata/scenarios/retried_changes.txt` shows it, and failed before the fix. The fix has no cost.
