# OC2: a late copy of a turn's call is granted

Status: fixed.

The outside record found it twice in 807 tasks. A turn's call is handed an earlier attempt's room, and the attempt then cancels that room. A late copy of the call's claim was granted a room that nobody would book.

**Cause.** [TD17's fix](TD17-a-late-copy-of-a-handed-claim-is-granted.md) left turns out, since a call that waits for its wave has a lower `seq` than a cancel that goes ahead of it.

**Fix.** A turn's call that has succeeded is granted nothing more for that slot and purpose.
The first fix asked for a later cancel, and the record then found a hold that had been released (OC4). Outside a turn, a release now counts as a cancel does.

**Test.** The last three cases of `testdata/scenarios/late_copies.txt`, in `internal/server/ledger`.
