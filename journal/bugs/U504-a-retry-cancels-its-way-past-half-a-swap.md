# U504: a retry cancels its way past half a swap

Status: fixed.

A model tester found it. The old room of half a swap is DISPUTED, so the retry is refused its swap. It cancels that room and claims again, and is granted one beside the forgotten booking. The task then lists nothing. The fix of O506 leaves it.

**Cause.** Only `whyUnclear` in `internal/server/ledger/unclear.go` heeds `flagOvertaken`. A step's cancel does not, and ends the dispute.

**Fix.** A step's cancel of such an effect is refused, until a person imports the forgotten call or settles the dispute.

**Test.** `TestAStepCannotCancelAnOvertakenRoom`, and `test/finds/operator/retry_cancels_its_way_past_half_a_swap.py`.
