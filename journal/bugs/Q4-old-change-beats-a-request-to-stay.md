# Q4: an old change beats a later request to stay

Status: fixed.

An independent tester, a model, found it. One change died before its call. A later one asked for the room that stood, and finished. The first one's retry then swapped the room.

Having finished on an effect protected it only from the step that had made it. It now protects it from every earlier step's cancel, replacement or swap.
Amendments stay allowed, or a payment step would drop an earlier request's refund.

`internal/server/ledger/testdata/scenarios/overtaken.txt` shows it, and failed before the fix. A scenario in `no_cancel.txt` had an earlier step cancel what a later one had finished on. Its two steps now begin in the other order.

Each effect that another step is handed costs one note, and about 200 bytes of memory. A step that is refused in this way and released is not listed, since no
effect has changed, so what it had booked before that refusal is known only to its caller.
