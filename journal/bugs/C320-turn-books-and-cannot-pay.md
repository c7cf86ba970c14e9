# C320: a turn books a room and cannot pay

Status: open.

A tester (a model) found it in b9761348. A turn books one room and pays for all, after another step has changed another room. It passes, the room is booked, and the charge is STALE. That breaks the promise C122.

**Cause.** `turn.go:190` drops a need that the turn books, with all the other effects that it matches.

Test: `test/finds/core/turn_books_and_cannot_pay.py`.
