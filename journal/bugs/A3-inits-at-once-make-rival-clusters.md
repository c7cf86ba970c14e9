# A3: two `init`s at once make rival clusters

Status: fixed.

An independent tester (a model) ran `init` at two nodes as they started. Each created a cluster, and they refused each other for good.

**Cause.** A node founded a cluster on its own word.

**Fix.** It first makes a bid in its greetings, and needs a majority of the members to back it. A node backs one bid at a time. Of two bids that meet, one is withdrawn.
Asking for every member's backing would let one node that has just lost its network stop `init`.

**Test.** `TestInitAtEveryNodeAtOnceMakesOneCluster`.

**Cost.** One round trip. Backing is kept in memory, and lapses when its maker has been silent for 4 s. So a founder that dies before it has told anyone, and is in nobody's
`--join`, can later wake alone in a cluster of its own. Nodes of the last release are not asked.
