# OC2: a late copy of a turn's call is granted

Status: fixed.

The outside record found it twice in 807 tasks. A turn's call is handed an earlier attempt's room, and the attempt then cancels that room. A late copy of the call's claim was granted a room that nobody would book.

**Cause.** [TD17's fix](TD17-a-late-copy-of-a-handed-claim-is-granted.md) left turns out, since a call that waits for its wave has a lower `seq` than a cancel that goes ahead of it.

**Fix.** It now covers a turn's call once that has succeeded.

**Test.** The last case of `testdata/scenarios/late_copies.txt`, in `internal/server/ledger`.
