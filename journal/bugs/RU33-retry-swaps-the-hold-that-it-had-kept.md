# RU33: a retry swaps the hold that its step had kept

Status: fixed.

The search that found [RU32](RU32-retry-pays-for-its-later-change.md) found this too. A step holds a card, asks for a charge in that slot with `keep_or_swap`, and so keeps the hold. It then captures the hold for other needs, and dies.
Its retry's charge swaps the captured hold, and the capture is refused for ever. The card has paid the charge that was asked for, and nothing is listed.

**Cause.** `keep_or_swap` swaps an effect that was made for other needs. Nothing records that this call had kept it before the capture gave it those.

**Fix.** The step's [call book](../call-book.md) gives the retry its first answer.

Tests: its transcript in `retrace.txt`, and `TestAGeneratedRetryGetsItsFirstAnswersAndMovesNothing`.
