# C613: a stray's event is dropped

Status: fixed.

A model tester found it on real nodes. Support refunded 200 of a charge that the ledger still had as VOID. The stray's cancel was told 300, and nothing was listed.

**Cause.** The listing for the refused event ended with the cancellation.

**Fix.** That cancellation is listed as CANCEL_UNPROVEN. It is still told the whole amount, as it is when the event comes during it.

**Test.** `early_events.txt` among the ledger's scenarios.
