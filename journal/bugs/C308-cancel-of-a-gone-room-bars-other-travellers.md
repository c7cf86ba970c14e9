# C308: cancelling a room that has gone bars other travellers' rooms

Status: open.

A tester (a model) found it in b9761348. A step cancels Ann's room, which another has already cancelled, and books Bob's for other nights. That is CONFLICT in every retry. That breaks the promises C35, C62.

**Cause.** `undone.go:177` takes any claim of the same kind for the successor.

Test: `test/finds/core/cancel_of_a_gone_room_bars_other_travellers.py`.
