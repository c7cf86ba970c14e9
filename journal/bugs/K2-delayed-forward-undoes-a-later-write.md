# K2: a forward that was held up undoes a later write

Status: fixed.

An independent tester (a model) delayed one link, and marked an amount of 100 and then 250, each once and each answered. The claim ended at 100.

**Cause.** The node took its forward back, sent a second copy by way of another replica, and passed on that copy's success. The first copy landed afterwards.
Relays made that easy. Without them it needed a leader that was replaced and came back, which the last release allowed too.

**Fix.** A forward of a write names the last term that its sender knows, and is sent back in any later one. A second copy's success is passed on only if a
later term has judged it. Otherwise the answer is `unavailable`, which says that a write may land.

**Tests.** `TestAWriteIsNotCalledDoneWhileACopyMayUndoTheNext` and `TestACopyThatWasHeldUpIsNotJudgedInALaterTerm`.

**What failed.** I first answered `unavailable` for every operation whose repeat is not harmless. The tests of failover, which send one `SetTask` through it, rightly failed.

**Cost.** A node with no replica of a partition spends one more round trip on its first write there, and after each election. Writes that are in flight when a link is cut are
`unavailable`. A node of release 0.2 ignores the term. A client that repeats a request after `unavailable` has sent it twice, and the first copy may still land late.
