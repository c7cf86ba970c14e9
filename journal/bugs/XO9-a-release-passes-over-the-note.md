# XO9: a release passes over the partition that knows of left lines

Status: fixed.

A model tester stopped two nodes of six after `release-hold` had refused. With `--stopped` it then released the rest, and 10 of 20 retries were granted a second charge.

**Cause.** Only the partition of the provider's name kept the note of left lines.

**Fix.** The node that takes the note sends it to every partition, and each held one keeps it.

**Test.** `TestEveryHeldPartitionKnowsOfTheLinesThatAreLeft`, on six nodes.
