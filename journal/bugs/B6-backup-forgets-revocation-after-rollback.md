# B6: a backup forgets a revocation after a rollback

Status: fixed.

An independent tester, a model, found it. A key was revoked and backed up. Older disks were put back, and two providers were set. The next backup replaced the catalog, and the key worked after a restore.

The backup compared only the directory's version, which the two changes had brought up to the old one. It now compares contents: the cluster must have every key and revocation of the folder, and
each provider's settings or a later version of them. It reads the whole catalog each time, since a version can be used twice. A provider that lost a change, and was then set often enough to pass its
old version, is not noticed. The folder then has the settings that are in force.

`TestALaterDirectoryDoesNotPassForTheSameHistory` in test/backup loses a revocation, a key and a provider's bound.

The cost is that `--follow` fetches the catalog twice a second, where it fetched only a version. At the limits of 20,000 providers and 10,000 keys that is some megabytes a second.
