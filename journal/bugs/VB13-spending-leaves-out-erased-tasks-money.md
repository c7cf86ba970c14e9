# VB13: spending leaves out erased tasks' money

Status: limit.

A model reviewer found it by reading the manual and the journal of 0.7.0. `spending`, and a feed's replay, leave out erased tasks' money. The command warns.

**Trigger.** Retention with no feed (the default); a reader away for longer than `--keep`; a restore.

**Why no fix is possible.** Take two runs with no feed, in which one task pays 50 or 60 and is then erased. A true `spending` must answer 50 or 60. Erasure promises that no file tells the runs apart.
Sums by provider and period are no way out: a sum over one task is its amount, and its tombstone has its name and its time. An operator who wants the money to outlast erasure says so with `feed --keep`.

So the figures say what they lack: the API, the command, the page, and now each row of a file of totals.

**Test.** `TestClaimsAreFoundAndEntriesAddedUpUntilTheirTaskIsErased`.
