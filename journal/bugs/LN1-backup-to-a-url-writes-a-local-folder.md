# LN1: a backup to a URL writes a local folder

Status: fixed.

A model tester ran `backup --to s3://bucket/path` on 0.8.0. It reported success, and `restore --check` called the backup whole. Both had used a local folder named `s3:`, which in a container dies with the pod.

**Cause.** Every flag that names a folder or a file took its value for a path.

**Fix.** The one parser of flags refuses a `DIR` or `FILE` whose first part ends in a colon. That also covers `salvage --to`, `certs --dir`, `node --data`, and `host:/path` as scp writes it.
A stray `s3:` folder can still be restored, as `./s3:/bucket/path`.

Test: `TestAURLIsNotTakenForALocalPath` in `test/api`.
