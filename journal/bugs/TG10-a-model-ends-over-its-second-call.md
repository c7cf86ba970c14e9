# TG10: a model's second call for a slot was dropped

Status: fixed.

A model tester found it in Python. In one run a model paid Ann 100, was refused 250 for her, and ended. The step finished, since a model that ends is taken to keep what it was shown.

**Fix.** That no longer covers an effect which this attempt got for another call. The model must keep it, or repeat that call. TypeScript did so already.

**Test.** `test_a_model_that_ends_its_work_does_not_keep_its_first_call_for_its_second`.
