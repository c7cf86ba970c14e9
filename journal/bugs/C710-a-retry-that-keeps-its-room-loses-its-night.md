# C710: a retry that keeps its room loses its night

Status: fixed.

A model tester found it on real nodes. A retry was handed the Savoy and its added night, which had gone, and asked for the Savoy again. That was granted as a new booking, and the step finished without the night.

**Cause.** Only the latest call of a slot could be asked for again.

**Fix.** A sale's follow-ups no longer take the place of a call that misleads. So it is handed out again, and the `Finish` is STALE.

**Test.** `declined_changes.txt` among the ledger's scenarios.
