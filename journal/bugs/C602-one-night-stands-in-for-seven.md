# C602: one night stands in for seven

Status: fixed.

A model tester found it on real nodes. Another step's one night ended LOST for a week, and a tip of 5 ended UNPAID for 300.

**Cause.** Any effect in the slot took the whole place.

**Fix.** `made_up.go`: a stay that leaves nights out or a smaller charge counts only if it names the lost effect, has needs, or is of a step that made or cancelled it. The retry may still finish, with the loss listed.

**Test.** `wanted.txt` among the ledger's scenarios.
