# X8: a list that is sent again accepts the loose ends that it left

Status: fixed.

An independent tester (a model) found it. A list said `cancelled` of one claim and `kept` of a stray, which left one lost and one a duplicate. Sent again with another note, it took both off the queue.

**Cause.** A row's word took whichever meaning fitted the claim now. A version does not help, since the second sending looks the claim up afresh.

**Fix.** A row's word never accepts a loose end. That must be chosen in the dialog, whose choices have one meaning each. `settle` had the same fault when it was run
twice, and now asks for `--state` before it writes an effect off or unlists one that has gone. Neither meaning was in the last release.

**Test.** `test/console/late.test.js`, and `test/api/loose_cli_test.go`.

**What is left.** `settle --outcome kept` with a new note still accepts an unfounded charge whose refund the last run stopped. The last release documents that sequence.
