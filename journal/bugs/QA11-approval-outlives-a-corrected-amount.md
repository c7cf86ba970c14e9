# QA11: an approval outlives a corrected amount

Status: fixed.

An independent tester (a model) found it. A step pauses to ask whether to pay for a room of 300. The hotel's webhook then confirms the room at 900, and the yes charged 900.

**Cause.** A view went out of date only by a cancellation, an amendment, an end or an addition. A corrected amount is none of those.

**Fix.** A claim is STALE if the amount of an effect that it needs was corrected after a view that it brings from an earlier attempt, as an approval does.
Within one attempt a charge is priced again, as before. A first version refused that too.

**Test.** `corrected_needs.txt` in the ledger's scenarios.
