# XE1: the advice for a second call with `keep` makes a duplicate

Status: fixed. Found by a model tester.

An agent with no adapter asks for one ticket twice, in other words. The second call is `Differs`. The refusal and the changelog said to give each call its own subject, which makes two tickets.

**Cause.** The advice covered only two calls that mean two effects. Python also gave it to the model.

**Fix.** In all three SDKs the refusal first says how to have one effect: keep it, or use the hooks or `ByModel`. A model is told only that the first one stands. The refusal stays, since the SDK cannot tell "On it" and "Done" from one ticket in two wordings.

**Test.** `test_a_second_call_that_means_the_same_effect_is_told_how_to_finish_with_one`.
