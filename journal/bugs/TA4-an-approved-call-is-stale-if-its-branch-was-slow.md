# TA4: an approved call is Stale if its branch was slow

Status: fixed.

A model tester found it in Python, in 4 of about 150 fault-free steps with parallel guards. TypeScript had it too, and Go did not.
A room had its yes. In the next run the flight came to its guard first, and asked. With both yeses, the room was Stale, and the person was asked about both again.

**Cause.** The flight's question listed only the calls that were in their guards. The ledger took the room for another choice in the flight's place.

**Fix.** As in Go, a question also lists the approved calls that have yet to be made.

**Tests.** `test_an_approved_call_whose_branch_was_slow_keeps_its_yes`, and the same in `sdk/typescript/test/guards.test.ts`.
