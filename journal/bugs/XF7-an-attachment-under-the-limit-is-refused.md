# XF7: an attachment under the limit is refused

Status: fixed.

A model tester sent a multipart mail of 900 KB, and got a 413 that named a limit of 1 MiB.

**Cause.** The body was stored in base64, and measured then.

**Fix.** A body that would not fit that way follows its JSON as it is, after a zero byte.

**Test.** `TestBodiesKeepTheirBytesUpToTheLimit`.
