# YA4: the hooks need Pydantic for a slip

Status: fixed. Found by a model tester.

Without Pydantic, a null for `cc: str = None` ends the run with ModuleNotFoundError.

**Cause.** XK12's fix imported Pydantic for every misfit.

**Fix.** A parameter's own default fits. Without Pydantic, a misfit of a plain type is a malformed call.

**Tests.** `test_parsing_plain_types_needs_no_pydantic`.
