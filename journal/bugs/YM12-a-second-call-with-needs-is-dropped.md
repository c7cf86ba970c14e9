# YM12: a second call with its own needs is dropped

Status: fixed.

A model tester found it. After XM11's fix, a tip still made Bob's refused charge good if that named his room. A right difference with a tip after it was Unmet.

**Cause.** Other needs excused any follow-up, and only the last total was compared.

**Fix.** The sale must have taken those needs on, or some part have paid the amount.

**Test.** The scenarios in `second_calls.txt`.
