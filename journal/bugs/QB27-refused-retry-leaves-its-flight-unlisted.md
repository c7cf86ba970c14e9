# QB27: a step whose handed room is cancelled after its release leaves its flight unlisted

Status: fixed.

A model tester found it on real nodes. A step was handed a room, booked a flight and failed. Another step or a person then cancelled the room. The flight stood unpaid, and nothing was listed.

**Cause.** No index led from an effect to the steps that were handed it, and a person's cancellation listed no step.

**Fix.** A step that gives up is noted at the effects that it was handed, and their change lists it. For a step that stopped before level 6, the refusal of its retry does.

**Test.** `stopped.txt` and `stopped_on_handed.txt` among the ledger's scenarios.
