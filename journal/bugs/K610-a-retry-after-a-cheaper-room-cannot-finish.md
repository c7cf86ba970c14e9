# K610: a retry after a cheaper room cannot finish

Status: fixed.

A model tester found it on real nodes. A charge was declined, and the step took a cheaper room and died. Its retries were STALE, and then DIFFERS.

**Cause.** A decline was repeated only before a second choice in its own slot.

**Fix.** A misled retry is also declined a call that was declined before its effect went.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
