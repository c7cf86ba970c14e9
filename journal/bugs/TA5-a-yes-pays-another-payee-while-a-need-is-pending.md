# TA5: a yes pays another payee while a need is pending

Status: fixed.

A model tester found it in Python. A charge was priced from a room that was still pending, and its guard asked "Pay?" about Ann. The run with the yes chose Bob. The room was then confirmed, and Bob was paid.

**Cause.** A call that could not be priced yet was named without its request. A guard in a LangGraph node was named in the same way.

**Fix.** Such a question has the call's request. If that too comes from the needs, the guard waits for them, as it does in TypeScript and Go.

**Test.** `test_a_yes_to_a_call_whose_needs_are_still_pending_pays_no_other_payee`.
