# VF7: the model of the rules is incomplete

Status: open in part.

A model reviewer found it by reading the manual and the journal of 0.7.0. `test/model` was several times changed to follow the ledger, and stayed at level 5.

**Fix.** Another author brought it to [level 6](../../model.md#level-6), which found three wrong listings.

**What is left.** It knows neither stated payments, the joined `Begin` nor the call book, and sends no claim that the book may answer. [The exhaustive check](../../exhaustive-check.md) covers the book. It excuses one note that the copy of a refused group logs.

**Tests.** `TestTheLedgerAnswersAsTheModelPredicts`. `TestKnownVF7TheModelPredictsTheCallBook` fails on the last two.
