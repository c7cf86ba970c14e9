# OR19: a cancelled task's claim stays in doubt if its worker has a check of its own

Status: fixed.

The fix of [OR6](OR6-check-charges-a-cancelled-trip.md) caused it. The load of the upgrade test never ended: one claim at a lookup provider was still in doubt after eight minutes.

**Cause.** A close that cancels makes its doubts `search_only`. A worker that polls without `heeds_search_only` is shown such a claim with no time, and its miss voids nothing.
That guard is for calls whose repeat would be a second effect. Here a repeat is only unwanted.

**Fix.** An offer says when the close is the only reason. Any worker then gets the claim whole, and its miss counts.
A check of one's own that ignores `search_only` may still send the call, as in 0.6.0, and the close then cancels it.

**Test.** `TestAnyWorkersMissFreesAClaimOfACancelledTask`.

**A check that is already out.** In three records with 214 closes that cancel, a check's repeat reached the provider after two of them, by 1.2 and 7.4 s. Both claims were in doubt before
the close, neither repeat was followed by a finding, and the mock lands 2% of its calls 1 to 8 s late. So they were most likely sent around the close; the records lack the time of sending.
The ledger cannot recall such a check, nor one that goes out while the news is on its way to the provider's queue. Later ones only search, and the close cancels what any of them finds
(`TestOnlyACheckThatPrecedesTheCloseMayRepeatItsCall`). Both claims stayed listed as SEARCH_ONLY.
