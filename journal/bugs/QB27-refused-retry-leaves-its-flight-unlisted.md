# QB27: a step whose handed room is cancelled after its release leaves its flight unlisted

Status: open in part, as the last paragraph says. Before that: fixed.

An independent tester (a model) found it. A step was handed a room, booked a flight and failed. Another step then cancelled the room.
The retry was refused as UNDONE and dropped, so the flight stood unpaid, and nothing was listed.

**Cause.** The end of an attempt lists the stopped steps that *made* what it has changed. No index leads from an effect to the steps that were handed it.
A person's cancellation listed no step either. [QA10](QA10-undone-by-an-earlier-step-unlisted.md) had mended only the other order.

**Fix.** The refusal of the retry lists the step's effects that nothing needs. That needs no new index, so it covers stored tasks too.
Until that refusal the step's caller has an ordinary error, and is expected to retry. A note keeps later copies from listing again what a person has settled.

Tests: `stopped.txt` among the ledger's scenarios, and the model.

**Still open.** A flight stands unpaid and unlisted for as long as no retry comes. The trigger: A step was handed a room, booked a flight and failed. Another step or a person then cancels the room. It has no failing test yet.
