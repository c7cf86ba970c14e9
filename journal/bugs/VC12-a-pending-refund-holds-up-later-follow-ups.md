# VC12: a pending refund holds up later follow-ups

Status: fixed.

A model reviewer found it by reading. A refund that took days kept every later follow-up of its sale UNMET.

**Cause.** No pending part could be amended.

**Fix.** Stated follow-ups go past a pending refund, which counts as made and is still checked. If it fails, the later totals follow. A sale still has at most 100 follow-ups.

**Test.** `pending_parts.txt` among the ledger's scenarios.
