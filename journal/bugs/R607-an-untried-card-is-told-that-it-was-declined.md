# R607: an untried card is told that it was declined

Status: fixed.

A model tester found it on real nodes. Every retry was declined a card that no attempt had tried, even when it asked twice.

**Cause.** The fix of K610 compared no requests, and had no end.

**Fix.** It compares them unless the call is priced from its needs, and repeats each decline once in an attempt.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
