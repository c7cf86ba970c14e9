# R611: an untried card for a total is told that it was declined

Status: fixed.

A model tester found it on real nodes. It is R607 for a charge that is priced from its needs.

**Cause.** Such a request cannot be compared, and each attempt was told anew.

**Fix.** A misled retry prices such a call on what the declined one needed, so the two can be compared. The first fix abandoned the book, and caused C701.

**Test.** `declined_totals.txt` among the ledger's scenarios.
