# XO1: erased data stays in a bucket

Status: fixed.

A model tester paused a backup until a second had taken over. It woke and uploaded its unsaved writes, and 23 to 160 requests of erased tasks stayed in that object.

**Cause.** Leftovers were looked for only at a start.

**Fix.** Each erasure and each patrol notes the unlisted files of other runs. They go after this run's next manifest, whose write proves that it is still the writer. The replaced run cannot remove them itself: its refused write may be the repeat of one that went through.

**Test.** `TestWhatAReplacedRunLeavesInABucketGoesWithTheNextErasure`.
