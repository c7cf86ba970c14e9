# OU2: the retry of a very long step is one command

Status: open in part.

A model found it while it fixed [XL6](../XL6-a-long-steps-redelivery-stalls-all.md), in the rules' own tests. It was not run on real nodes.

**Cause.** A new attempt counts on all the effects that the last was handed. Its Begin writes a link for each, in one command on the shard's loop. A reopening does so for each of the step's own effects, and reads them too.

**Fixed so far.** The retry's reads, which were most of its time, go [in pieces](../../long-searches.md). To split the writes, an attempt must be able to be half begun, or one fact must carry all links over, which needs a new level.

**Test.** `TestKnownOU2TheRetryOfALongStepWritesLittleInOneCommand`.
