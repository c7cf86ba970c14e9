# R707: a second declined total is STALE

Status: fixed.

A model tester found it on real nodes. A step had two declined calls in one slot, and changed its room. Its retry was STALE, and the next booked the first room again.

**Cause.** The fix of C701 priced the call by another declined one, or on needs that its claim would not be judged by.

**Fix.** A call that was priced on other needs than the declined one's passes for it, as before. The old needs are not offered if the slot's own effect has gone too.

**Test.** `declined_totals.txt` among the ledger's scenarios.
