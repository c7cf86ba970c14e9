# O518: second token is taken for the first

Status: fixed. Found by a model tester.

Two imported refunds had one id and two tokens. The second was "on record already".

**Cause.** `termLacking` compared no token.

**Fix.** A follow-up with another token is refused, unless the ledger made up the first. `step`, `on-loss` and `made-at` are still not compared.

**Test.** `TestTwoTokensAreTwoRefunds`.
