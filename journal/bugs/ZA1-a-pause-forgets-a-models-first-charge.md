# ZA1: a pause makes a model's second charge pass for its first

Status: fixed.

A model found it while it fixed YM20. Under the OpenAI Agents SDK or Pydantic AI, a model's first charge was approved and made. Its second, in the same slot, was approved and refused as different. The step finished without it.

**Cause.** XM11's rule asks whether an effect has answered another call of the attempt. A resume is a new attempt, and only LangGraph's told it what its model had got before.

**Fix.** Every resume does.

**Test.** `test_a_pause_does_not_make_a_model_forget_its_first_charge`.
