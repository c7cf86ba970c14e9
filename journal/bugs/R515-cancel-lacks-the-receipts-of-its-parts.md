# R515: cancel lacks the receipts of its parts

Status: open.

A model tester found it on real nodes. A sale has seven parts, with receipts of 400 kB. Its cancel function is given only some of them. In Python it refunds 300 of 900 and raises, each time, so the sale stays CANCELLING. That breaks C70, C83. At 320b17fc it was right.

**Cause.** The fixes of H10 and C511: `answerPoll` in `partition/polls.go` hands out the claim that `settle` shows. That has the 1 MiB of `chainOf`, and not the room of `chainForChore`.

**Test.** `test/finds/new-rules/cancel_lacks_the_receipts_of_its_parts.py`.
