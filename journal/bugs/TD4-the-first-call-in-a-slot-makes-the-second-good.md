# TD4: the first call in a slot makes the second good

Status: fixed.

A model tester found it in all three SDKs. A loop paid Ann 100, Bob 50 and Ann 250, and logged its errors. The third call was `Differs`, and the step finished without it.

**Cause.** Code that catches `Differs` is taken to keep what stands. That is right for an effect of an earlier attempt or another step. This one had answered another call of the same attempt.

**Fix.** Such an effect is not kept unasked, so the Finish is `Unmet`. `keep` and `allow_undone` still let the step finish.

**Tests.** `test_the_first_call_does_not_make_the_second_good`, and the same in `loops.test.ts` and Go's `keep_test.go`.
