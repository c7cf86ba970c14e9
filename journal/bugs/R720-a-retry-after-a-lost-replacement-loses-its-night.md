# R720: a retry after a lost replacement loses its night

Status: fixed.

A model tester found it on real nodes, in the fix of R719. If a step's replacement had been declined or barred, a retry that asked again for its first room got a new booking without the added night.

**Cause.** That fix applied C710's rule only where the replacement had been made.

**Fix.** It is undone, since this bug moves money and R719 only refuses.

**Test.** `test/finds/new-rules/retry_after_a_lost_replacement_loses_its_night.py`.
