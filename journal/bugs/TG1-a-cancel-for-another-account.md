# TG1: a gateway's cancel undid another account's effect

Status: fixed. No release had it.

An API counted its ids from 1 for each `X-Tenant`. One task made north's 1 and south's 1, and then cancelled north's. The gateway cancelled south's, since it compared no headers.
A refund found its sale in the same way. And a header that only a template read was stored, but checks and cancels went without it.

**Fix.** A cancel or a refund must have the `store_headers` of the call that it names, and a cancel's unknown header is refused. Chores go with every stored header that may choose an account.

**Test.** `TestACancelIsForTheAccountThatItNames`, `TestARefundIsOfASaleInItsOwnAccount` and `TestChoresGoWithAHeaderThatOnlyATemplateReads`.
