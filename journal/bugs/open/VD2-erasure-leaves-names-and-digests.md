# VD2: erasure leaves names and digests

Status: open. One attempt failed.

A model reviewer found it by reading the manual and the journal of 0.7.0. Erased data stays: names of tasks and steps, a guessable digest of each exclusive slot's subject, and tokens, amounts and keys in the feed.

**Trigger.** Erasure with default options.

**Names are open.** A task's name is in its keys in the store, in the log, in backups and in a standby's copy, and at the accounts that it holds.

**Attempt.** A tombstone was stored under an alias: the name's routing hash and a SHA-256 of the name. Every load of a task looked for the alias first. On a real node, a task was backed up and then erased.

| Check | Outcome |
| --- | --- |
| A late retry, after a restart | Refused |
| A late retry, after a new backup and a restore | **It began**, since the backup had left the tombstone out. Once four more places that hash a name knew the alias, it was refused, and `task list` showed only the alias. |
| Adding to the backup that had the task whole | The backup missed the task, took that for lost writes, and **held the healthy cluster**. |
| The name in the node's files, after a round of erasure and a restart | It was still in two tables, two of Pebble's manifests, and their parity files. |

So it would pass the test below and leave the name on the disk. It was not landed. Backups, standbys, mending and salvage all take a task that one copy lacks for a loss, and whichever does not know the alias can revive or forget one.

**Left to try.** Key every task by a digest from its birth, with its name only in its history. No key then changes at erasure. That is a new format for folders, logs and backups, with a migration of every stored task.

**That a guess can be tested is a limit.** A tombstone must refuse a late retry of `trip-ann` and let `trip-bo` begin, and an exclusive slot must refuse a second room for Ann and grant Bo's. So whoever has the disks can test a guess, and a keyed hash would have its key on the same disks.
The feed keeps tokens and amounts only for as long as an operator has asked with `--keep`.

**Test.** `test/finds/admitted/erasure_leaves_the_name.py`.
