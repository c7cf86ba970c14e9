# XG24: three requests are taken for what they are not

Status: fixed.

A model tester left these as leads. A subject of one zero-width space blocked every subject of its kind. Two subjects that differ in case were one, if they were read from the token's place. An agent's cancel of a refund went to the ledger as a cancel of its whole sale.

**Cause.** The ledger drops invisible letters, the value in the token's place was not stored, and any part's token names its sale.

**Fix.** The first and the last are refused, and that value is stored and compared.

**Test.** `TestNoSpellingOfAProtectedRequestPasses`, `TestNamesThatDifferInCaseAreToldApartInTheTokensPlace` and `TestARefundIsAtItsSalesProviderWhateverItsCheck`.
