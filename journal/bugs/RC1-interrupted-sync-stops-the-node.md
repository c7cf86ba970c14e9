# RC1: a sync that a signal interrupts stops the node

Status: fixed.

A tester (a model) injected EINTR into `fdatasync`. Package os repeats its own calls, but Pebble makes this one itself, for the log too.

**Fix.** The sync is repeated, for that error alone. After any other, nothing is known of the file.

Test: `TestAnInterruptedSyncIsRepeatedAndAFailedOneIsNot`.
