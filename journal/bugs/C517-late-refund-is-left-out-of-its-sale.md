# C517: a late refund is left out of its sale

Status: fixed.

A model tester found it on real nodes. Its key was granted again, and a cancel refunded all 300.

**Cause.** A follow-up that turned up after its bound became a DUPLICATE beside its sale.

**Fix.** It becomes FOUND, and joins the sale when it is adopted. If another follow-up has come between, it stays a listed DUPLICATE, which the sale's total leaves out. Its key is then refused, and a cancel of the sale is KEPT. One that was already under way is CANCEL_UNPROVEN.

**Test.** `late_parts.txt` among the ledger's scenarios.
