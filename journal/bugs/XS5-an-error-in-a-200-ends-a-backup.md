# XS5: an error inside an answer of 200 ends a backup

Status: fixed.

A model tester had a bucket answer DeleteObjects with 200, and an InternalError for one key. The backup exited. XS6 is the same for CompleteMultipartUpload.

**Cause.** Whether to try again went by the status alone.

**Fix.** It goes by the error's code too.

**Test.** `TestAnErrorInAnAnswerOf200IsTriedAgain`.
