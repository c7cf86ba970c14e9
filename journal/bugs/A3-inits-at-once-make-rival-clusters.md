# A3: two `init`s at once make rival clusters

Status: fixed.

An independent tester (a model) ran `init` at two nodes as they started. Each created a cluster, and they refused each other for good.

**Cause.** A node founded a cluster on its own word.

**Fix.** It first makes a bid in its greetings, and needs a majority of the members to back it. A node backs one bid at a time. Of two bids that meet, one is withdrawn.
Asking for every member's backing would let one node that has just lost its network stop `init`.

**Test.** `TestInitAtEveryNodeAtOnceMakesOneCluster`.

**Cost.** One round trip. Nodes of the last release are not asked. Backing used to lapse after 4 s of silence, which was [I4](I4-cut-during-init-makes-two-clusters.md).
