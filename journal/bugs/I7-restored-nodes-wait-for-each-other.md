# I7: restored nodes wait for each other

Status: fixed.

An independent tester (a model) copied four disks at different moments, with drains between, and started them all with `--restored`. Every node ran, and the directory and most partitions elected nobody.

**Cause.** There were four, and the tester's guess, the last two, was not what stopped its script.

1. A copy taken while its node was drained has no replica. Where that was so of most voters, they gave no vote, as if their disks had been lost.
2. The directory was listed at members that did not have it. Only replicas with data searched for it, so its empty voters never learned that they were voters.
3. A replica that its node had retired answered no search, and the searches of others waited for it.
4. A replica that its node had retired on finding an old membership never searched again.

**Fix.** On a node started with `--restored`, an empty voter vouches for itself once all voters have reported and those with data are too few to elect. It keeps their floors, and owes a hold.
The directory's empty replicas search there too. Its retired ones answer searches, and keep searching.

**Cost.** Such a group now goes on from its longest copy with nobody asked. It is held, as after any `--restored`.

**Test.** `TestCopiesFromBetweenDrainsNeedNoVouch`, which fails without any one of the four changes. 14 of 60 such recoveries were stuck before, and 1 of 600 after: [I12](I12-directory-voters-have-no-replica.md).
