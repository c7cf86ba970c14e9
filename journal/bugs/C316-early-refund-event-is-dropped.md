# C316: an early refund event is refused for good

Status: open.

A tester (a model) found it in b9761348. The event of an outside refund comes before that of its capture. It is CONFLICT and forgotten. The ledger has 300, the bank 220, and nothing is listed. That breaks the promises C76, C97.

**Cause.** `partMadeOutside` in `outside.go` refuses for good what does not fit the balance so far.

Test: `test/finds/core/early_refund_event_is_dropped.py`.
