# C604: a failed release stays done

Status: fixed.

A model tester found it on real nodes. Nothing counted as held, and a new release was handed the failed one.

**Cause.** The failure only listed the sale.

**Fix.** It counts as a failed cancellation: the hold is a DUPLICATE that can be cancelled again, and the releasing step is UNDONE.

**Test.** `failed_parts.txt` among the ledger's scenarios.
