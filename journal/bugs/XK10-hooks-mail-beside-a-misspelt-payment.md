# XK10: the hooks send a mail beside a misspelt payment

Status: fixed. Found by a model tester.

A model's message calls `payback`, for `pay_back`, and sends the email that announces it. The email goes, nothing is paid, and the step finishes. Both hooks and both examples.

**Cause.** The hooks dropped every call whose name was not that of a protected tool, and a caller had no way to say that such a call had failed.

**Fix.** A call with no `args` stops its turn under any name, and is stored with a question. Both examples give none for a name that the agent lacks. The four adapters already withheld such a turn.

**Tests.** `test_a_misspelt_tool_stops_its_turn_also_after_a_yes`, its twin in `converse.test.ts`, and a line of each example's demo, which CI compares with the manual.
