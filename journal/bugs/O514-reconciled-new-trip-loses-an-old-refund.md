# O514: reconciled new trip loses an old refund

Status: fixed. Found by a model tester.

A new trip's charge of 550 was imported after an old trip with a refund of 80. Its retry cancelled it, and was granted 470.

**Cause.** The old charge's refunds passed to an import whose amount showed that they had not.

**Fix.** In a hold, a charge that is imported at the full price of its needs carries no refund.

**Test.** `TestAnImportAtTheFullPriceCarriesNoOldRefund`.
