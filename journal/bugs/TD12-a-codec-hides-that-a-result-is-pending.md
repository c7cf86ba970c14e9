# TD12: a payload codec hides that a result is pending

Status: fixed.

A model tester found it on a real Temporal server. With a payload codec, an activity that returned `Pending` gave its workflow `{"receipt": ...}`, and without one `{"pending": ...}`. The workflow took a debit for final.

**Cause.** Temporal's converter wrote `Pending` as any other dataclass.

**Fix.** It is given the stored form.

**Test.** `test_a_pending_result_says_so_through_a_codec`.
