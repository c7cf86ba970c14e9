# X201: answers carry other tenants claims

Status: fixed.

An independent tester (a model) found it in b9761348. Readers of a wide trip killed nodes, and were shown other tasks' claims.

**Cause.** Several answers shared one page, and each gave its claims back to a pool. **Fix.** The pool is deleted, and the page is kept encoded. See [the design](../answers-have-one-owner.md).

**Test.** `TestSubAgentsReadTheirWideTripBesideAnotherTenantThroughARackLoss`.
