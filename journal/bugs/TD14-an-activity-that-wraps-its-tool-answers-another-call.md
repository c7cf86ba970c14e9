# TD14: an activity that wraps its tool answers another call

Status: fixed.

A model tester put a logging decorator between `as_step` and `protect`. A delivery for 450 was then handed the receipt of the finished one for 300.

**Cause.** A decorator may change the arguments, so the call is not compared. [TA2](TA2-a-finished-step-answers-another-priced-or-wrapped-call.md) had refused that only in `Step.call`.

**Fix.** `as_step` refuses it when the activity is defined, unless it has a `step_input`.

**Test.** `test_a_wrapped_tool_needs_the_steps_input`.
