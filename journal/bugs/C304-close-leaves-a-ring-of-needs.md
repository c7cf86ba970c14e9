# C304: a close that cancels leaves most of a trip

Status: open.

A tester (a model) found it in b9761348. A room needs a flight, a transfer the room, and the flight home the transfer. A close that cancels undoes only the outward flight. The rest and their charge stand for good, and two of the four are not listed. That breaks the promise C119.

**Cause.** `unwind.go:110` breaks only rings of two. The room's need by intent also matches the later flight.

Test: `test/finds/core/close_leaves_a_ring_of_needs.py`.
