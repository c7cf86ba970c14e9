# R702: an untried capture is told that it was declined

Status: fixed.

A model tester found it on real nodes. A capture of the total was declined. Every retry was told so of its capture of a tenth.

**Cause.** The fix of C701 left out a priced follow-up's amount, and had removed the way out.

**Fix.** A follow-up too is priced on what the declined one needed, and its amount is compared.

**Test.** `declined_totals.txt` among the ledger's scenarios.
