# C317: a dry claim lists a room

Status: fixed.

A tester (a model) found it in b9761348. A dry claim is UNDONE, and a sound room is then listed as STEP_DIED. `CheckTurn` does the same. That breaks the promises C38, C122.

**Cause.** `objection.go:41` notes the refusal whether or not the request is dry.

Test: `test/finds/core/dry_claim_lists_a_live_step_as_dead.py`.

**Fix.** A dry claim outside a turn is only worded. Its caller has given nothing up.

**Test.** `TestADryClaimThatIsUndoneLeavesNoTrace`.
