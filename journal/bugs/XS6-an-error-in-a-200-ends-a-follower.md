# XS6: `--follow` exits on an error in the answer to CompleteMultipartUpload

Status: fixed.

A model tester had a bucket answer that call with 200 and an InternalError, as S3's reference warns that it may.

**Cause.** As in [XS5](XS5-an-error-in-a-200-ends-a-backup.md).

**Fix.** As there.

**Test.** `TestAnErrorInAnAnswerOf200IsTriedAgain`.
