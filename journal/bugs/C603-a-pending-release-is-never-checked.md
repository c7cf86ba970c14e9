# C603: a pending release is never checked

Status: fixed.

A model tester found it on real nodes. The release of a whole hold failed at the bank, and nobody learned of it.

**Cause.** It ended its sale at once, which made it final.

**Fix.** It stays pending after its sale has gone, as a refund does.

**Test.** `test/finds/core/pending_release_is_never_checked.py`, and `failed_parts.txt` among the ledger's scenarios.
