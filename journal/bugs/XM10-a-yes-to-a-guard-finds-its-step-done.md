# XM10: a yes to a guard is answered "done", and nobody is paid

Status: fixed.

A model tester found it. A second delivery made no call and finished, while the guard's question waited.

**Cause.** A finished step answered any Begin with its result.

**Fix.** A Begin with a yes is UNDONE if the step finished without the call and without any yes. Holding the Finish up was tried first. The run that follows a no looks the same, and could then never finish (YM14).

**Test.** The scenarios in `second_calls.txt`.
