# TG9: the first yes to a refund of an outside sale is STALE

Status: fixed.

A model tester found it, with no fault. A refund with `outside_sale` waits for a person. The run with the yes imported the sale, which then counted as news since the question. So the person was asked twice.

**Fix.** An imported sale that the refund itself names is no news to it.

**Test.** The last two cases of `testdata/scenarios/approved_calls.txt`, in `internal/server/ledger`.
