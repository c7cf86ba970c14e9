# Y203: a person settles a refund with more than was paid

Status: fixed.

A model tester found it on real nodes. A refund of 8,000 from 30,000 was settled as 80,000. The sale, its entry and its account then disagreed.

**Cause.** Nothing compared a finding's amount with its sale.

**Fix.** A person's amount that overdraws a sale is CONFLICT. A provider's is entered in full, and listed as CONTRADICTED.

**Test.** `internal/server/ledger/testdata/scenarios/failed_parts.txt`.
