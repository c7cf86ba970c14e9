# RU35: a step that pays twice in one slot ends with other money after a crash

Status: fixed.

A model tester found it by comparing retries with crash-free runs. One death was enough, and nothing was listed.

**Cause.** The retry really swapped back to its step's first choice. A later `keep_or_swap` then met a state that no crash-free run has, and kept it.

**Fix.** The [call book](../call-book.md) answers repeated calls, so a retry moves nothing until it has caught up.

Test: `TestAGeneratedRetryGetsItsFirstAnswersAndMovesNothing`.
