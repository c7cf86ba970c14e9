# C509: a turn cancels a room and then passes the card

Status: fixed.

A model tester found it on real nodes. On a card of 500 it cancelled 300, and its new room of 900 was OVER_BUDGET.

**Cause.** A turn asked no limit at which it also gave money back.

**Fix.** It asks, and says what it frees. The limit takes off what lies in the same period.

**Test.** `TestATurnPassesOnlyIfAllOfItFitsTheCard` and `TestWhatATurnFreesMakesRoomOnlyInItsOwnPeriod`.
