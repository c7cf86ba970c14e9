# FA31: a Settle of 1,000 large claims is always answered `unavailable`

Status: fixed.

An independent tester (a model) settled 1,000 claims with requests of 100 KB. It landed, and it and every repeat were `unavailable`.

[The answer to a large Settle](../large-settles.md) has the cause, the fix and the first try that failed. Each finding now has a share of 8 MiB.
`TestTheLargestSettleOfLargeClaimsIsAnswered` shows it. On slow links the same request also met [S3](S3-largest-settle-on-slow-links.md).

**Cost.** In a Settle of over 80 such claims, the answer leaves their payloads out.
