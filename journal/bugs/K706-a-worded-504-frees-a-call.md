# K706: a worded 504 frees a call with no token

Status: fixed.

A model tester found it on real nodes. A tool sent no token, and failed with "status_code=504", "booking failed: 504", or a cut reply in Pydantic or ElementTree. The retry booked again.

**Cause.** The fix of A603 narrowed the wording too far, and only JSON's own parser counted.

**Fix.** No error's wording counts any more. See [PS1](PS1-a-call-with-no-token-is-made-twice.md), which has the test.
