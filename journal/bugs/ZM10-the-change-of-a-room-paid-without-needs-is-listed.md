# ZM10: the exact change of a room that was paid without needs is listed

Status: fixed.

A model tester saw 28 of 300 right trips listed or refused, against 1 before the rule of [who has paid](../who-has-paid.md). It was never released.

**Cause.** The rule knew a room as paid only by needs, or by the sale's first part.

**Fix.** Any part that has paid for it counts.

**Test.** `test/finds/shared-sales/exact_change_of_a_room_paid_without_needs.py`.
