# M229: a doubt about refunds vanishes with a charge that has no needs

Status: fixed.

Seed 1006301 of `TestSalesAgreeWithTheBank` found it. A refund failed while its charge was being swapped. The new charge was listed, then cancelled and made anew, and nothing was listed any more.

**Cause.** Only a charge with needs or a base inherited REFUND_UNCLEAR.

**Fix.** A stated charge also inherits it from the sale whose slot it takes.

**Test.** `internal/server/ledger/testdata/scenarios/outlived_refunds.txt`.
