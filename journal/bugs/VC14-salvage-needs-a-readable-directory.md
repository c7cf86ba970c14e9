# VC14: salvage needs a readable directory

Status: fixed.

A model reviewer found it by reading the journal of 0.7.0. `salvage` refused folders none of which had a readable directory, and held several copies of a task's whole history in memory.

**Cause.** It went through the directory's partitions, though each piece of a history names its task. It joined a history before it wrote any of it.

**Fix.** With no directory it writes all tasks as one partition, takes keys and settings from any backup that it is given, and says that tasks of any age may be missing.
It cannot then tell whether the folders are of one cluster, and says so. It passes over log entries of format 1, whose tokens follow from the cluster's id.

Past 16 MiB it keeps only the end of a history, and reads the pieces again to check and to write them. To close such a task, it folds the history into a store on disk.

**Tests.** `TestASalvageDoesWithoutADirectory` and `TestALargeTaskIsSalvagedInLittleMemory`.
