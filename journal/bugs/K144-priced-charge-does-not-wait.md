# K144: in Go, a charge with a Price does not wait for the booking before it

Status: fixed.

A tester (a model) found it while trying to break the fix of [E84](E84-charge-overtakes-a-guarded-change.md). 0.5.0 has it too. It was UNMET at once.

**Cause.** It was priced before it took its turn.

**Fix.** It first waits for earlier changes of what it needs, unless its attempt still owes an inherited effect. There it must be ranked first, and is priced again if its needs move.

**Test.** "a charge that is priced from its needs waits before it is priced" in `behind_a_change.txt`.
