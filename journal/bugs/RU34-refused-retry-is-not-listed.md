# RU34: a retry is refused over its step's own work, and nothing is listed

Status: fixed.

A model tester found it by comparing retries with crash-free runs. A step books the Ritz, replaces it with the Savoy, and dies. Each retry was DIFFERS at its first call, and gave up.

**Cause.** The first call was judged against the step's later work. The retry's `Begin` ended the listing, and its release did not bring that back.

**Fix.** The [call book](../call-book.md) hands the retry the Ritz and then the Savoy. A retry that really differs, is refused and gives up is listed as a death.

Tests: its transcript in `retrace.txt`, and `TestAGeneratedRetryGetsItsFirstAnswersAndMovesNothing`.
