# XG18: a refund that has failed is told `repeated`

Status: fixed.

A model tester had a bank fail a refund that it had accepted. The agent's repeat was not sent, and got the first 202.

**Cause.** The gateway went by a claim's state alone, and kept the failed part even after a reopen. The MCP proxy had other code for the same question.

**Fix.** Both send and judge a call by `rules.Sending`, which asks `rules.Stands`. A failed part is never kept.

**Test.** `TestARefundThatHasFailedIsMadeAnew`.
