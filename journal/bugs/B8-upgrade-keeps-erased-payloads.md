# B8: the upgrade from the first release keeps erased payloads

Status: fixed.

An independent tester, a model, found it. A large task became a tombstone 2 s before the upgrade. Followers kept its receipts for good.

Format 1 deleted a tombstone's chunks some at a time. The migration copied those that were left, and afterwards only a leader deletes them. The migration now leaves them out. Its deletion of the old keys already owes an erasure.

`TestMigrationSurvivesACrashAtEveryStep` has such a chunk in its sample. The fix costs nothing. It does not reach a folder that the second release has already migrated. There the chunks stay
until that replica leads, or is rebuilt.
