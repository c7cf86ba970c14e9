# XK7: the model after an answer books a second room

Status: fixed. Found by a model tester.

Under the two hooks, a model books the Inn and pauses. After the yes or the no, `converse` starts a new model, which books the Ritz for other nights. Both rooms stand, nothing is listed, and the step finishes. Python and TypeScript. With `if_left_out="keep"`, a respelt name got a second mail with nothing listed.

**Cause.** A resume kept every effect that the paused model had been told of, as if the next model remembered them. The approved calls were the attempt's own, so the drift guard did not cover those either. The ledger's `onlyPausedAfter` also took any run that resumed a question to remember.

**Fix.** The answer has an attempt of its own, and the model's attempt takes over from it as a briefed retry. The ledger lists a left-out mail unless each later mail came from a run that had accounted for it, or was making the calls that such a run asked about. [The design](../new-model-after-an-answer.md) has the options.

**Tests.** `test_the_model_after_an_answer_must_account_for_what_was_booked_before_it` and the five after it in `sdk/python/tests/test_converse.py`, their twins in `sdk/typescript/test/converse.test.ts`, and a scenario in `plain_effects.txt`.
