# YK4: a refund by its capture's id finds no sale

Status: fixed.

A model tester used a bank that gives a capture its own id, and takes refunds by that. Each was `no_such_sale`.

**Cause.** `of` looked only at a sale's first call.

**Fix.** If that names nothing, it looks at captures and additions, in the gateway and the proxy.

**Test.** `TestARefundMayNameACaptureByItsOwnID`, and its twin in `TestProxyRecordsMoneyAsTheFileStatesIt`.
