# C707: a declined night makes a retry pay anew

Status: fixed.

A model tester found it on real nodes. A step was declined a further night and its Visa, and charged an Amex. Its retry met the same declines, refunded the Amex, and charged it again.

**Cause.** The declined addition counted as a change of the room, so the charges were new wishes.

**Fix.** A declined call changes no need, unless it is a replacement, which has cancelled its base.

**Test.** `declined_changes.txt` among the ledger's scenarios.
