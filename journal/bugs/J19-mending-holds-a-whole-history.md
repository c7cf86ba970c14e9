# J19: Mending holds a task's whole history in memory

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. With one bad record in a task of 150 MB, a node of 256 MiB took 827 MiB. It held its own pieces, a peer's,
their join, the folded task and the store's batch.

That case is fixed, and now takes 222 MiB. A mending that has gathered 16 MiB of one task pauses, and says in its answers to heartbeats that it wants a snapshot. It installs that in place of its state, keeps its log, and
opens again. Nothing is given up before the whole snapshot has come. It costs a copy of the whole partition. The test is `TestALargeDamagedTaskIsNotPutTogetherInMemoryWhileAPeerIsWhole`.

If no snapshot is on its way for 5 s, the task is put together in memory as before. That is so if every replica of the partition is damaged, if the leader is of an earlier release, or if the replica has lost entries of its log too.
With a different record of that task lost on each node, they took 826 to 966 MiB.

A tester (a model) found a second way, as K2, with whole peers. The 16 MiB are for each replica, and all damaged replicas gather at once and keep their pieces while they wait for a snapshot.
A node of 256 MiB with a bad record in each of 32 tasks of 15 MB, in 48 partitions, took 266 to 328 MiB. No fix was tried. A node's replicas would have to share one allowance.

A cure for the first would fold and write the task a piece at a time. The fold reads back what it has written, which the hole forbids. And widening the hole to the whole task would hide this replica's good pieces from peers that need them. I did not build it.

[mending_a_large_task_passes_the_memory.py](../../test/known/finds/admitted/mending_a_large_task_passes_the_memory.py) shows it on real nodes. It passes with one damaged node.
