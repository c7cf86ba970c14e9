# R705: a flight's charge hides a room's refund

Status: fixed.

A model tester found it on real nodes. A room's charge with a refund of 20 was cancelled. The flight was charged, and then both together, for 500 and not 480.

**Cause.** Any later payment in the slot, and any `net` capture, passed for having taken the refund over.

**Fix.** Only one does that carries it on, or that is for the same booking or names none.

**Test.** `waived_refunds.txt` among the ledger's scenarios.
