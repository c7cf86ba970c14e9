# P33: old workers alone confirm a pending swap

Status: fixed.

Where all of a provider's workers were of 0.1.0, their check of a pending swap said EXISTS, and the old effect was cancelled too early.

**Cause.** That SDK has no word for "pending".

**Fix.** Its polls are refused, with advice, as for J28. The rule that weighed old workers against new ones is deleted. See [old releases](../old-releases.md).

**Test.** `TestAWorkerOfTheFirstReleaseGetsNoChores`.

A script on the JSON API is still believed when it says EXISTS without `pending`, since that is what the answer means.
