# RU28: a retry is DRIFT after its step changed the room of a charge that it was handed

Status: fixed.

It was what was left of [RU17](RU17-retry-after-replacing-what-it-was-handed.md). A retry that always pays first was refused until it kept the room. Nothing was sent, and the charge was listed.

**Cause.** `handedEarlier` looked only at stated parts. And a charge with `cancel_on_loss` has gone by then, so there is none to hand over.

**Fix.** Any charge that was handed counts, in the model too. If it has gone, being handed it counts as that call's first answer, so the retry may pay the new price.
A fixed amount still waits for the room: see [RU31](RU31-retry-pays-the-old-price-anew.md).

Tests: RU28 in `replay.txt`, among the ledger's scenarios.
