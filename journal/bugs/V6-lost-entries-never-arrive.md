# V6: large lost entries never arrive

Status: fixed.

An independent tester (a model) damaged 15 entries of 7 MiB in one node's log. After 60 s most replicas still waited, while their peers dropped envelopes of 110 MB.

**Cause.** Messages between replicas counted for nothing in an envelope's size, so all the replies of one sync shared an envelope past the limit of 64 MiB.
The replica also asks ten times a second, and every repeat was read from the disk and answered in full.

**Fix.** Every message counts. A repeated request for entries, or for a page of a snapshot, is ignored while a large answer to it may be on its way.

**Tests.** `TestTheLargeRepliesOfOnePassFitTheTransport` and `TestALostEntryIsNotSentAgainWhileItIsOnItsWay`.

**Cost.** A large answer that is really lost is sent again after 1 s, or once the link has drained.
