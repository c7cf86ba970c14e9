# G205: an approved refund lands on another sale

Status: fixed.

A model tester found it. A charge of 300 was replaced during the question, and the yes refunded 300 of the new one.

**Cause.** A refund was not judged on its sale.

**Fix.** A resumed follow-up is STALE unless its view has that sale.

**Test.** `approved_terms.txt` among the ledger's scenarios.
