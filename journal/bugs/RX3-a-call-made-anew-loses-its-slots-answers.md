# RX3: a call that is made anew loses its slot's later answers

Status: fixed.

The exhaustive check found these in the menu `limits`, at four calls or with two failures. A declined call is made anew in a retry, so that its provider may relent.
The book then forgets the rest of that slot, and the call's entry moves to the end. So a call is not made anew if that would lose an answer which the retry needs, and the rules missed some.

| The step | Its retry |
| --- | --- |
| Is declined two rooms, and then holds money on their card | Was OVER_BUDGET for the second room |
| Is declined a hold, meets a room that it later replaces, and makes another failed call in the hold's slot | Was STALE there, and the next one booked and cancelled a room |
| Is declined a replacement, is OVER_BUDGET for a van, and gives the replacement up | Got the van, if it was the second retry |
| Is refused any call, is declined a replacement, and gives that up | Had the first call judged anew, if it was the second retry |
| Is declined a batch, and later refused one that has the same item | Was told that refusal for the first batch |

**Fix.** Each of those counts as overtaking the declined call, which then gets its first answer.

One rule for all was rejected: make no call anew whose slot has a later answer. A step that is declined two cards, mails its user and raises would then never try the first card again.

**Test.** `TestProgramsThatLongSweepsFoundEndAsTheyShould`.
