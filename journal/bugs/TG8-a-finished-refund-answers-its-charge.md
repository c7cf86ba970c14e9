# TG8: a step that has refunded a charge answers that charge's call

Status: fixed.

A model tester found it. A step of one call refunds a charge. Delivered again with the charge's call, it was handed the refund's receipt.

**Fix.** A step's own follow-up is compared alone, and not with the other parts of its sale.

**Test.** The last case of `testdata/scenarios/finished_call.txt`, in `internal/server/ledger`.
