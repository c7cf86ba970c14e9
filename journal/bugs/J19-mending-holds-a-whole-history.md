# J19: Mending holds a task's whole history in memory

Status: fixed.

The project's own journal or manual admitted this, and a model that read them listed it. With one bad record in a task of 150 MB, a node of 256 MiB took 827 MiB. It held its own pieces, a peer's,
their join, the folded task and the store's batch.

That case is fixed, and now takes 222 MiB. A mending that has gathered 16 MiB of one task pauses, and says in its answers to heartbeats that it wants a snapshot. It installs that in place of its state, keeps its log, and
opens again. Nothing is given up before the whole snapshot has come. It costs a copy of the whole partition. The test is `TestALargeDamagedTaskIsNotPutTogetherInMemoryWhileAPeerIsWhole`.

If no snapshot is on its way for 5 s, the task was put together in memory as before. That is so if every replica of the partition is damaged, if the leader is of an earlier release, or if the replica has lost entries of its log too.
With a different record of that task lost on each node, they took 826 to 966 MiB.

A tester (a model) found a second way, as K2, with whole peers. All damaged replicas gathered at once, so a node of 256 MiB with a bad record in each of 32 tasks of 15 MB took 266 to 328 MiB.

A node's replicas now [take turns](../bulk-data.md). The next fix gave a task up at an eighth of `--memory`, and waited for a snapshot. With no whole replica, that lasted until an operator gave a node more memory.

**Fix.** Of a task of over 16 MiB, a first reading notes only which store has which piece. If the pieces make a whole history, a second reading folds and writes it a page at a time (`mend/large.go`).
That also bounds a replica that has lost entries of its log. The limit of an eighth, and its wait, are gone.

| The difficulty | The answer |
| --- | --- |
| The fold reads back what it has written, which a hole forbids. I had taken that for the end of the matter. | The holes close page by page. One stays to the end, at the task's prefix, where no record lies. |
| The store may have the only copy of a piece, and the node may crash. | It keeps its own chunks, and takes only the gaps. A scratch space was the other option, but the copy back has the same problem. |
| A peer would take the last chunk so far for the history's end. | The keys that are yet to be written become holes first. |
| A chunk may end among the facts of one command. | The last page always writes a new summary. |

**Cost.** With no whole replica, such a task is read twice.

**Tests.** `test/finds/admitted/mending_a_large_task_passes_the_memory.py` failed before, and passes unchanged. `TestALargeTaskIsMendedInLittleMemoryThoughNoReplicaIsWhole` failed without the fix.
Also `TestLargeTasksWhoseMendingIsCutShortLoseNothing`, `TestAHalfMendedTaskShowsNoFalseEnd`, `TestATaskThatIsRebuiltInPartsGivesTheSameAnswers` and `TestALargeTaskThatIsDamagedEverywhereNeedsNoOperator`.
The last replaces the test that demanded the wait. 600 seeds of the simulator passed with every task mended in this way.
