# YA2: the hooks ignore a bound on an argument

Status: fixed. Found by a model tester.

`Annotated[int, Field(le=5000)]` pays 99000.

**Cause.** The test of whether a value fits dropped the annotation's metadata.

**Fix.** Pydantic judges every value whose annotation has a check.

**Tests.** `test_parsing_keeps_a_bound`.
