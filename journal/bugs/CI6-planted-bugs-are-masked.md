# CI6: four planted bugs are masked

Status: fixed. The plants were out of date, and the server is unchanged.

CI found it. The simulator no longer caught a cancellation in a hold, and three more hunts ran for minutes with no catch.

**Cause.** The fixes of H10, OR8, C507 and VB17 each added a second guard, so the planted edit no longer made its bug.

**Fix.** Those plants take out both guards. The seeds and the simulator's checks are the same. A second reader accepted three, and narrowed the fourth.

**Test.** `go run ./test/planted`.
