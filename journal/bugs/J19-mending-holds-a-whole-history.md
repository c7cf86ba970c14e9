# J19: Mending holds a task's whole history in memory

Status: open in part, as the last paragraph says. Before that: fixed. A task that is too large now waits, which is a limit.

The project's own journal or manual admitted this, and a model that read them listed it. With one bad record in a task of 150 MB, a node of 256 MiB took 827 MiB. It held its own pieces, a peer's,
their join, the folded task and the store's batch.

That case is fixed, and now takes 222 MiB. A mending that has gathered 16 MiB of one task pauses, and says in its answers to heartbeats that it wants a snapshot. It installs that in place of its state, keeps its log, and
opens again. Nothing is given up before the whole snapshot has come. It costs a copy of the whole partition. The test is `TestALargeDamagedTaskIsNotPutTogetherInMemoryWhileAPeerIsWhole`.

If no snapshot is on its way for 5 s, the task is put together in memory as before. That is so if every replica of the partition is damaged, if the leader is of an earlier release, or if the replica has lost entries of its log too.
With a different record of that task lost on each node, they took 826 to 966 MiB.

A tester (a model) found a second way, as K2, with whole peers. All damaged replicas gathered at once, so a node of 256 MiB with a bad record in each of 32 tasks of 15 MB took 266 to 328 MiB.

**Fix.** A node's replicas [take turns](../bulk-data.md). A mending gives up a task once it has gathered an eighth of `--memory`, and waits for a snapshot. If no replica is whole, `status` says to restart one node with more memory.
That is an outage where there was an overrun, but in a container the overrun was a kill at every start.

To fold and write the task a piece at a time would need no more memory. But the fold reads back what it has written, which the hole forbids.
A replica that has also lost entries of its log is not bounded, since no snapshot can take its place.

Test: `TestATaskThatIsTooLargeToMendWaitsForOneNodeWithMoreMemory`.

**Still open.** Mending waits for ever for more memory. A replica that has also lost log entries is not bounded by `--memory`. The trigger: A damaged task of over a 24th of `--memory`, and no whole replica. `test/finds/admitted/mending_a_large_task_passes_the_memory.py` shows it.
