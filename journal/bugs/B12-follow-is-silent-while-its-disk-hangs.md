# B12: a backup that follows is silent while its disk hangs

Status: fixed.

An independent tester, a model, found it. The folder's disk hung in a quiet second. The backup fell 27 s behind, and printed nothing.

The report read the manifest under the lock that a save holds through its syncs. The manifest is now read without a lock, and is replaced only once it is durable.
`TestTheManifestCanBeReadWhileTheNextOneHangs` shows it. The fix costs nothing.
