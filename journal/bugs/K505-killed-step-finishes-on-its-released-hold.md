# journal/bugs/K505: a killed step finishes on its released hold

Status: fixed.

A model tester found it on real nodes. A retry in Go or TypeScript caught a STALE, booked, and finished with nothing held.

**Cause.** The ledger took that refusal as read. Only Python remembered the lost hold.

**Fix.** Its `Finish` stays STALE until the attempt has filled that slot.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
