# S3: a Settle of 1,000 findings is never answered on slow links

Status: fixed.

An independent tester (a model) settled 1,000 claims with receipts of 8,000 bytes over links of 30 Mbit/s. Over 20 repeats were all `unavailable`.
The first copy is now answered, in 1.5 to 3.4 s.

**Cause.** Each part was [given up after 2 s](S1-signs-of-life-wait-behind-data.md), by the node that forwarded it and by the shard that had lent it to another.

**Fix.** Both wait while the part gets on. No frame here is large, so a transfer is known by its reads: on a link with a backlog they keep ending in the middle of a frame.

**Test.** `TestASettleOfManyClaimsIsAnsweredOverSlowLinks`.

**Cost.** None beyond S1's. One part that meets a change of leader still fails the whole, and a repeat sends every part again.
