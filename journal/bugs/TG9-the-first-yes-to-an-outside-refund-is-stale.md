# TG9: the first yes to a refund of an outside sale is STALE

Status: fixed.

A model tester found it, with no fault. A refund with `outside_sale` waits for a person. The run with the yes imported the sale, which then counted as news since the question. So the person was asked twice.

**Fix.** An imported sale that the refund itself names is no news to it. That let a yes for one sale refund another, as the tester then showed, so the question now keeps a hash of the sale's id.

**Test.** The last three cases of `testdata/scenarios/approved_calls.txt`, in `internal/server/ledger`.
