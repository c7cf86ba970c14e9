# RD2: a lossy leader stays while its followers forbear by turns

Status: fixed.

Two of a group's five replicas were in a site that lost packets, and one of them led. The other three found the loss 2 s apart. Each shunned the leader, had none for 3 s, and then used the link again for a while.
So they were never all without it at once, and it still led after 20 s.

**Fix.** A node that forbears still seconds a pre-vote against a leader whose link is lossy, provided that it has a clean majority.

**Test.** `TestTheNextSiteLeadsUntilTheFirstIsWellAgain`, which failed once a shard's passes changed their order.
