# journal/bugs/O517: reconcile ignores a refund's key

Status: fixed.

A model tester found it on real nodes. Two refunds shared a reference and an amount. The second matched the first, and its retry refunded again.

**Cause.** Keys were not compared.

**Fix.** A line whose key differs from that of the call with its id is ambiguous.

**Test.** `TestARefundWithAnotherKeyDoesNotMatch`.
