# RU32: a retry's first payment is for the change that its step made afterwards

Status: fixed.

A tester (a model) found it, by [comparing retries with crash-free runs](../model.md#retries-against-crash-free-runs). A step pays with `cancel_on_loss`, and then changes its own room, which cancels that charge.
Its retry finds the slot empty, and pays the price of what stands. A crash-free run would end unpaid and listed, or with the step's second payment. That second payment now differs, and so is kept or refused. Nothing is listed.

**Cause.** There is no standing charge to hand over. Refusing the call would stop such a step for ever, which was [RU28](RU28-retry-drifts-over-a-handed-charge.md).

**Fix.** The retry pays anew, and its repeat of the change does to the new charge what the change did to the old one. It pays for a needless round at its provider, and ends as a crash-free run does.
Handing over the cancelled charge was rejected, since it would tell a caller "done" of what is not so.

**Cost.** A model that pays the new price first, and then asks for the room again, loses that charge. The room is listed as UNPAID, as it would be with no crash. Keeping the room keeps the charge.

Tests: RU32 in `replay.txt`, and `TestARetryEndsAsACrashFreeRunDoesOrIsListed`.
