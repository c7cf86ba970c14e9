# journal/bugs/O521: a refund that was made anew is ambiguous

Status: fixed.

A model tester found it on real nodes. No run of `reconcile` recorded it, so its retry refunded again.

**Cause.** The failed refund with its key counted as its twin.

**Fix.** A failed call with another id is no twin.

**Test.** O521 in `verdicts.txt`.
