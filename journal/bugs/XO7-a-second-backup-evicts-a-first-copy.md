# XO7: a second backup takes the bucket from a healthy first one

Status: fixed.

A model tester started a second backup during a slow first copy, which then exited.

**Cause.** Until a partition was finished each manifest had the same bytes, and so the same ETag. The first run looked silent.

**Fix.** Each manifest counts its run's writes. The count is in a field that 0.7.0 used, since released readers take an unknown field for damage.

**Test.** `TestNoTwoManifestsInABucketAreTheSame`.
