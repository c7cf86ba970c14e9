# K517: an unchanged form passes for an edit

Status: fixed.

A model tester found it. A form sent a Pydantic AI call's arguments back as `override_args`. The quote had risen from 300 to 900, which was paid.

**Cause.** Any `override_args` counted as an edit.

**Fix.** They count only if they differ from the model's, both as JSON and once validated.

Tests: the desk `PydanticForm` of `test_approvals.py` in sdk/python/tests.
