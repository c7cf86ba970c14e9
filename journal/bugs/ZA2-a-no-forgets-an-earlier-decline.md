# ZA2: a no forgets an earlier decline

Status: fixed.

It was a model tester's lead. Under the hooks, an approved booking was declined. The model then asked about a mail, and a person said no. The step finished with no room. Both languages had it, in 0.9.0 too.

**Cause.** A no must not count against the step, so the model that followed one took on no failures at all.

**Fix.** It takes on all but those of the question's own calls.

**Test.** `test_a_no_does_not_make_up_for_an_earlier_call_that_was_declined`, and its like in `converse.test.ts`.
