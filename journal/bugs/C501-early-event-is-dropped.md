# C501: an event that comes early is dropped

Status: fixed.

A model tester found it on real nodes. A release's event came before a capture's. The capture was CONFLICT, so the bank had 300 and the ledger 100.

**Cause.** An event was refused for good if it did not fit the balance so far.

**Fix.** A capture is recorded if its hold ever had room. A failure with no amount is UNRESOLVED until its call is known. Any other event that does not fit lists its sale.

**Test.** `early_events.txt` among the ledger's scenarios.
