# F205: replay reuses webhook ids

Status: fixed.

An independent tester (a model) found it in b9761348. A receiver skipped a replay's posts as known.

**Cause.** The id was a hash of the body. **Fix.** It is random, and kept only for that post's repeats.

**Test.** `TestOnlyTheRepeatOfAPostHasItsID`.
