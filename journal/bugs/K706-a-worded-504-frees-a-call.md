# K706: a worded 504 frees a call with no token

Status: fixed.

A model tester found it on real nodes. A tool sent no token, and failed with "status_code=504", "booking failed: 504", or a cut reply in Pydantic or ElementTree. The retry booked again.

**Cause.** The fix of A603 narrowed the wording too far, and only JSON's own parser counted.

**Fix.** All three SDKs know those wordings. Python and Go know the errors of XML parsers, and Python knows Pydantic's for broken JSON. Any list of wordings has gaps: see [K602](K602-a-504-frees-a-call-with-no-token.md).

**Test.** Those of K602, with these cases.
