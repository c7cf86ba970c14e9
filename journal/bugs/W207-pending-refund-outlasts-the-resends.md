# W207: a refund by hand is lost behind a pending one

Status: fixed.

A model tester found it on real nodes. Its event was refused until Stripe stopped sending it.

**Cause.** A report was UNRESOLVED while any part of the sale was pending.

**Fix.** A pending refund holds up only events of its own amount. One by hand of just that amount still waits.

**Test.** `test/finds/run.py W207`.
