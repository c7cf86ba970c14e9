# WM4: a late capture counts wrongly at its card

Status: fixed.

Model testers had twice seen a card differ from the entries, untraced. A capture of 300 from a hold of 900 was taken for never made, and turned up late. If the hold had been released, the card and the budget counted 0 for it, and could be passed. If the hold had lapsed or been cancelled, they counted 900.

**Cause.** A follow-up counts for its total less that of the part before it. For a late one, that part's total was the one at its grant, or 0 once it had gone.

**Fix.** From level 8, each move of the sale works out what its late parts add to it, and records that. A sale from before is put right at its next move.
A late part never counts for less than 0. So a late refund frees nothing, as before.

**Test.** `TestExhaustiveCardCountsWhatAHoldHas`.

That test also has the other lead, a card that counted 200 too much after a failed capture. Without late parts, the card equalled the entries in all 20,736 runs of four events, and no grant passed the limit.
A capture of 300 that had released the rest of a hold of 500 gives the 500 back when it fails, as the manual says. That is 200 more, and may pass a limit. The tester's record is lost, so it is not shown which of the two it saw.
