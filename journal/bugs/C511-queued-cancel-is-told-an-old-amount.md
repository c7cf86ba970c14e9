# C511: a queued cancellation is told an old amount

Status: fixed.

A model tester found it on real nodes. It went out with 220 paid, after a refund of 80 had failed.

**Cause.** A queue kept its copy of the claim.

**Fix.** The worker gets the claim from its partition, at the hand-out.

**Test.** `TestACancellationThatHasWaitedInItsQueueIsToldWhatIsPaidNow`.
