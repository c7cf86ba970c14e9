# XC6: a retried step is "done" after its charge is cancelled

Status: fixed.

A model tester found it. Another step refunded part of a charge between two attempts. Once the sale was cancelled, the finished step was still told "done".

**Cause.** A call that the book answered linked nothing unless its part was the sale's last.

**Fix.** `countOnPart` records what answered a call, and `undoerOf` alone says whether it stands. Both ways of answering now use the first.

**Test.** The scenarios in `still_stands.txt`, and `TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed`.
