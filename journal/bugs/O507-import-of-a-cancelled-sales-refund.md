# O507: an import says that it recorded a cancelled sale's refund

Status: fixed.

A model tester found it on real nodes. It exited with 0, and only listed the sale.

**Cause.** It was answered as a webhook is.

**Fix.** It is CONFLICT, and still lists the sale.

**Test.** `early_events.txt` among the ledger's scenarios.
