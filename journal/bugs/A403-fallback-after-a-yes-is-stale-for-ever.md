# A403: the fallback for an approved room that is full is stale for ever

Status: fixed.

A model tester found it. A guard asks about a room of 900, which is approved and then declined. The fallback of 300 needs no approval, and is STALE. Asking again repeats it all. That breaks K18. 0.7.0 does not have it.

**Cause.** `refuseUnapproved` in `ledger/approved_terms.go` holds every claim of the slot to the guard's terms, even once the approved call has been made and declined.

**Fix.** A guard's terms no longer bind the slot once the attempt's approved call has come to nothing.

Test: `test/finds/new-approvals/fallback_after_a_yes_is_stale_for_ever.py`.
