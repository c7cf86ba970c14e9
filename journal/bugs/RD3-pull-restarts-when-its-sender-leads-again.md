# RD3: a pull starts again when its sender leads again

Status: fixed.

A deposed leader went on sending its snapshot, but no longer kept the log that follows it. When it took its place back 3.5 s later, it could not continue that snapshot, and the follower began again.

**Fix.** The log is kept for as long as the old view is being pulled.

**Test.** `TestARebuildGoesOnThroughAnElection`, which failed once a shard's passes changed their order.
