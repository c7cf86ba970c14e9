# VD2: erasure leaves names and digests

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. Erased data stays: names of tasks and steps, a guessable digest of each exclusive slot's subject, and tokens, amounts and keys in the feed.

**Trigger.** Erasure with default options.

**Names are open.** A task's name is in its keys in the store, in the log, in backups and in a standby's copy, and at the accounts that it holds. A hash in its place needs a new format for each, which was not tried.

**That a guess can be tested is a limit.** A tombstone must refuse a late retry of `trip-ann` and let `trip-bo` begin, and an exclusive slot must refuse a second room for Ann and grant Bo's. So whoever has the disks can test a guess, and a keyed hash would have its key on the same disks.
The feed keeps tokens and amounts only for as long as an operator has asked with `--keep`.

**Test.** `test/finds/admitted/erasure_leaves_the_name.py`.
