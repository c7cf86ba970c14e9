# The direct log loses every write where O_DSYNC is ignored

Status: fixed.

A developer, a model, found it before it shipped, by running an independent tester's power-cut scripts on the [direct log](../direct-log.md). After one cut of all nodes, 24 of 24 booked slots were granted again.

The log wrote with `O_DIRECT` and `O_DSYNC`, and then skipped its `fdatasync`. For a FUSE file that bypasses the page cache, Linux only passes that flag on, and sends no sync. The tester's file system
ignores the flag. It could have been taught to heed it, but the manual asks only for a file system that honours `fsync`. So the log still writes directly, and now syncs after each write, as the last release did.

`TestADirectWriteIsSyncedLikeAnyOther` shows it. It replaces a test which demanded that the sync be skipped. The cost is one more system call for each write of the log: 598 µs in place of 579 µs, in that page's table.
