# YC9: a pending charge that is refunded and then fails is not listed

Status: open.

A model tester cancelled a pending charge of 300, and its cancel function refunded it. The debit then failed. The bank was at -300, and nothing was listed. A pending capture is listed in the same story.

**Cause.** A cancelled sale's first part is no longer checked, and word that it has ended changes nothing.

**No fix has been tried.** That word looks the same as one of a cancellation which voided the charge. Its chore does say `pending`. The cancellation could wait until the charge is final.

**Test.** `test/finds/pending/refunded_pending_charge_fails_unlisted.py`.
