# TD2: a pause of the whole step drops the limit of a yes

Status: fixed.

A model tester found it in Python, also under Temporal. A call had a yes to 300, and was declined. Its step then paused as a whole. After that yes, the tool gave 900 to `grant.charged`, and that was paid.

**Cause.** Only a guard's question listed the approved calls that had no effect yet. Go and TypeScript list them in both kinds of question.

**Fix.** Python does too.

**Test.** `test_a_declined_call_is_still_held_to_its_amount_after_a_pause_of_its_step`.
