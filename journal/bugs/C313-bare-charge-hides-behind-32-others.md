# C313: a charge with no needs hides behind 32 others

Status: fixed.

A model tester found it on real nodes. Its room went, and it was not listed.

**Cause.** The search stopped if the first 32 charges all stated their needs.

**Fix.** It reads up to 1,000 charges of the booking's subject. One behind more than that is still missed.

**Test.** `TestAChargeWithNoNeedsIsFoundBehindManyOthers` in `internal/server/ledger`.
