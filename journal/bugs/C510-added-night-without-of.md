# C510: a night that is added without `of` is booked twice

Status: fixed.

A model tester found it on real nodes. The addition held only its sale's nights.

**Cause.** A wider span was refused only for an exclusive sale.

**Fix.** It is refused for all, with advice.

**Test.** `wider_add.txt` among the ledger's scenarios.
