# XC8: a failed refund hides the cancellation of its sale

Status: fixed.

A model tester found it. A refund failed, and the sale was later cancelled. The charge's step was still told "done".

**Cause.** The walk along the sale stopped at any failed part.

**Fix.** `countOnPart` records what answered a call, and `undoerOf` alone says whether it stands. It asks about the step's own part, and then walks to the end.

**Test.** The scenarios in `still_stands.txt`.
