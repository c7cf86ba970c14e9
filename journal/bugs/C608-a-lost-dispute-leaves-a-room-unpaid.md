# C608: a lost dispute leaves a room unpaid

Status: fixed.

A model tester found it on real nodes. The bank took the whole charge back, and nothing was listed.

**Cause.** A dispute was recorded like a refund that somebody meant.

**Fix.** It also lists the sale as CONTRADICTED.

**Test.** `outside_events.txt` among the ledger's scenarios.
