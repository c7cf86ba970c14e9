# A709: a tool's own error passes for a lost reply

Status: limit. The wordings are fixed.

A model tester found it on real nodes. A tool at a lookup provider failed before it sent anything, with "area_code=512", "failed: 503 euros" or Pydantic's error for broken JSON. Its claim waited for a person.

**Cause.** The fix of K706 matched too much.

**Fix.** All three SDKs have narrower patterns for the two wordings.

**What is left.** Pydantic raises the same error for a broken argument as for a cut reply, as `json` does. Freeing the slot would book twice, so such a claim still needs a person.

**Test.** Those of K602. `test/finds/new-approvals/own_code_passes_for_a_status.py` shows it.
