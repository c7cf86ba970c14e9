# FA4: a backup keeps the payloads of erased tasks

Status: fixed.

An independent tester, a model, found it. Under `backup --follow` the nodes erased tasks, and the folder kept every payload.

Files were merged only with others of their size, so a tombstone never met its task's old file. A backup now rewrites the folder when it holds such changes. [backup.md](../backup.md#erased-tasks) has the design and its cost.
`TestABackupDropsThePayloadsOfErasedTasks` in test/backup shows it, for a single run and for `--follow`.
