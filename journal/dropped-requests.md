# When UNDONE may drop a request

## The problem

A queue's worker acknowledges a message that is refused as UNDONE. So that answer is right only if a later request has taken this one's place for good.
In 0.6.0 it was also given in three other cases, and nobody was told.

| The later step had | Example | Bug |
| --- | --- | --- |
| changed other nights of the same traveller | June's hotel changes, and May is never booked | OR1 |
| only captured or refunded the payment | The cancellation is dropped, and 300 stays taken | OR2 |
| not finished | Its retry gives the room up, and nobody books those nights | N107 |

## Other nights

| Rule | Verdict |
| --- | --- |
| Refuse any claim of that kind and subject, as in 0.6.0 | It drops bookings that no request touched. |
| Refuse and list, if the other stay was called off and not moved | A person is paged whenever one of two stays is cancelled during a retry of the other. |
| **Refuse only a claim that overlaps the changed effect** | Chosen |

What is given up: an old request to move a stay to July, whose retry finds the stay cancelled and books July from nothing, now gets its room.
It would get it too if the queue had only delivered the two requests in the other order, so the trip ends as a crash-free run could. A close is the way to call off all of a trip's requests.

## Amendments

A capture or a refund presupposes the payment, and asks for nothing about its future. Cancelling first and cancelling last both end with no money taken, so the cancel goes through.
The ledger knows them as amendments of a payment that keep its slot and do not raise its total.

An added night is different. The customer evidently wants the room, so the cancel stays UNDONE. But nothing has taken that request's place either, so the amendment is listed for a person.

## A later step that has not finished

| Answer | Verdict |
| --- | --- |
| UNDONE for good, remembered | The request is still dropped for nothing. |
| UNDONE, and listed | Two changes that race would page a person, though the later one nearly always finishes. |
| UNRESOLVED | The SDKs wait 90 s for that, and the other step may not be retried so soon. |
| **BUSY** | Chosen. Every queue tries it again. If the later step never finishes, the queue gives up aloud. |

Imports, and claims with `stands_alone`, belong to steps that never finish, so those stay UNDONE.
