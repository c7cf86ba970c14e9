# RU28: a retry is DRIFT after its step changed the room of a charge that it was handed

Status: open.

It is what is left of [RU17](RU17-retry-after-replacing-what-it-was-handed.md). A retry that always pays first is refused until it keeps the room. Nothing is sent, and the charge is listed.

**Cause.** `handedEarlier` looks only at stated parts, since the model would need the same rule for the others. And a charge with `cancel_on_loss` has gone by then, so there is none to hand over.

Test: `test/known/run.py RU28`.
