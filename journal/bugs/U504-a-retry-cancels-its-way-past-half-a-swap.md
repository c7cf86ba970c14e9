# U504: a retry cancels its way past half a swap

Status: open.

A model tester found it. The old room of half a swap is DISPUTED, so the retry is refused its swap. It cancels that room and claims again, and is granted one beside the forgotten booking. The task then lists nothing. The fix of O506 leaves it.

**Cause.** Only `whyUnclear` in `internal/server/ledger/unclear.go` heeds `flagOvertaken`. A step's cancel does not, and ends the dispute.

**Test.** `test/finds/operator/retry_cancels_its_way_past_half_a_swap.py`.
