# M218: a released hold frees the wrong day

Status: fixed.

A model tester found it on real nodes. Monday's hold was released on Tuesday, and that freed Tuesday's addition.

**Cause.** Every fall in a sale's total came off its latest period.

**Fix.** A sale's periods are worked out from its parts at each move. That also mends lapses and failed additions.

**Test.** `TestMoneyCountsOnItsOwnDay` in `internal/server/ledger`.
