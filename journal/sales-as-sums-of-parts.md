# A sale is the sum of its parts

0.7.0 let one clamped total, one sum of refunds and the last part's flags stand for a whole sale. About twenty bugs came of that.
The storage stays, and the rules now ask the parts.

## Decisions

**Totals below 0.** Budgets, accounts and cancel functions all count on an amount that is not negative. Clamping once, after summing, would have mended the totals,
but the entries of a failed capture would have said −220 where the bank says −300. So a status stores how far it is overdrawn, and only entries and standing totals show that.

**A failed move.** Changing a claim's slot in place would touch every index of slots, in memory and in the archive, and the accounts' positions.
Recording an addition of 0 reuses all of that, and tells dependent charges as any change does. The price is a part for which no call was made, so `reconcile` is not shown it.

**A key whose sale has gone.** Handing out the old receipt would be untrue for a trip that was booked again at its full price, and refusing would stop a second chat that follows the manual.
So it is handed out if the standing payments count the refund, and refused otherwise.

**A refund that may be a fall in price.** A trial refused every charge after a dropped booking, if there had been any refund. That refuses a goodwill refund of 20 followed by a dropped flight of 200, which is ordinary work.
The rule now asks for `net` if a refund equals a fall, is in another currency than one, was made by the step that caused one, or if the charge was kept and nothing else passed the fall on.
A refund of only a part of a booking's price, in an earlier step than its cancellation, still counts as goodwill if the charge is then replaced. Nothing on record tells the two apart.

## What the generated test found

`TestSalesAgreeWithTheBank` was written after the first fixes, and showed four wrong guesses in them:

- A hold carried an unclear refund on, although its capture was `net`.
- A fall in dollars was compared with a refund in yen.
- An outside refund was refused because its sale was overdrawn, though it had happened.
- A hold with a failed capture and an addition was ended whole when it lapsed, and lost the addition.

It also found [M228](bugs/M228-refund-by-hand-is-taken-back.md).

Fresh seeds found [M230](bugs/M230-other-half-hides-a-failed-capture.md), [M231](bugs/M231-lapse-fails-a-refund.md), [M232](bugs/M232-hold-drops-an-unclear-refund.md), two needless CONFLICTs where the other half of a split had the `add` or the refund, and three mistakes of the test's own agency. At 1005688 and 1019342 it took a refund by hand of a split's first half off the second too, with `net`.
At 2061065 it made a failed refund good, and did not count that as promised. At 3085972 it sent its old `net` amount again after a STALE.
