# TG10: a model's second call for a slot was dropped

Status: fixed.

A model tester found it in Python. In one run of a tool with `in_loop`, a model paid Ann 100, was refused 250 for her, and ended. The step finished, since a model that ends is taken to keep what it was shown.

**Fix.** With `in_loop`, that no longer covers an effect which this attempt got for another call. The model must keep it, or repeat that call.

**Too wide a fix** did so for every tool, as TypeScript does. It broke the cases `handoff_beside_call` and `sub_agent_fails`, where a second agent makes another choice for the same need. Without `in_loop` no ledger can tell those from a second wish, and the model is told that its call was not made.

**Test.** `test_a_model_that_ends_keeps_its_first_call_for_its_second_only_outside_a_loop`.
