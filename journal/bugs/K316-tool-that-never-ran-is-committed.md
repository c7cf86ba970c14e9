# K316: tool that never ran is committed

Status: fixed. Found by a model tester.

A protected tool is a generator, so its body never runs. Its booking is committed, the charge that needs it is paid, and the step finishes. Python and TypeScript.

**Cause.** `_receipt` in `_core/call.py` and `#recordReceipt` in `caller.ts` commit an empty receipt if what a tool returns cannot be stored and its token is unread.

**Script.** `test/finds/clients/tool_that_never_ran_is_committed.py`

**Fix.** A call that returns a generator fails.

**Test.** `test_a_generator_is_no_receipt` in `sdk/python/tests/test_slips.py`. "a generator is no receipt" in `sdk/typescript/test/slips.test.ts`.
