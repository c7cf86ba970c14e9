# VB9: a lower total with no purpose may refund twice

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. The ledger guesses whether a lower total is a refund. A second step's `{"cents": 80}` refunds again.

**Trigger.** Amendments with no `purpose` or key (the default, and all programs of 0.6.0).

**The reviewer's view.** Bug: list an equal second refund, or refuse a fall that has no purpose.

It has no failing test yet.
