# Chores that nobody wants any more

## The problem

A chore acts at a provider some time after it was asked for. By then its reason may have gone.

| Chore | Its reason went when | Bug |
| --- | --- | --- |
| An idempotent check, which repeats the call | the trip was cancelled, and the call had never been sent | OR6 |
| The same | the tool was stopped after the read of its token was logged | P1, E1 |
| The cancellation that makes room for a replacement | the task was closed, keeping | N106 |
| Any cancellation | the partition was held | H10 |

## A check after a close that cancels

A repeat is the only way to settle a doubt for good at such a provider: it makes the effect, or finds it. A search cannot rule out a late call unless the provider has a bound.

| Option | Verdict |
| --- | --- |
| Repeat and refund, as in 0.6.0 | It ends right, but the customer sees a first charge after they have cancelled. |
| **Search only** | Chosen. A call that was sent is found and refunded. One that was not is voided at the bound, or waits for a person. |
| Search, and repeat if the provider has no search | It needs a new field in every worker, and keeps the bug for those providers. |

A claim in doubt held up every older cancellation, so an unsent charge would have kept its trip's rooms booked until a person came. A close now goes past a payment that has been in doubt for 2 s.
It still waits for a booking or an amendment, since other cancellations depend on those.

An open task is left as it was, even if a step has cancelled what the charge was for. There a claim in doubt stops every step of the task, and a repeat frees it in a second. The charge is then unfounded, and is cancelled or listed.

## A read whose answer is lost

The ledger logs the read of a token before the tool may send. If the worker is stopped after that, and its decline is lost too, its claim looks just like that of a worker which sent the call and died.
One more acknowledged message would only move that gap. Voiding on a late decline is unsafe, since a check may be repeating the call by then, and no log says whether one is.

## A close that keeps, during a replacement

A cancellation may be dropped only if no worker has had it, since a worker may have made it and died. The ledger does not log who has a chore.

| Option | Verdict |
| --- | --- |
| Refuse the close until the replacement ends | A dead step would block an operator. |
| Drop it in the close, and list the room | Built first. A room that was gone stayed COMMITTED ([OR12](bugs/OR12-dropped-cancellation-had-been-made.md)). |
| Drop it in the close, if it was never offered | The offer goes out with the commit that begins the cancellation, so that is almost never so. |
| **Log each hand-out** | Chosen too, since it outlasts a change of leader. It costs a write before each such chore. |
| **Withdraw the offer, and then drop it** | Chosen. It needs no new message between partitions, and no new kind of fact. |

The withdrawal goes with the commit of the close, since waiting for a tick lost the room on real nodes. Each answer of a queue names the chores that it has handed out since the last.
So the leader is certain if the cancellation began under it, and one session of one queue answered everything from the offer to the withdrawal without naming it.
An announcement of which a copy was lost counts as unanswered, since that copy may have reached another queue.

The leader then proposes a settlement marked `never_handed_out`. That is an ordinary command, so the rules read nothing new from the leader's memory. The room stands, and is not listed.
In any doubt the chore is offered again. Its hand-out then finds in the log that there has been no earlier one, and drops it.

## A cancellation during a hold

A held leader withdraws its offers, but that message may be lost, and a restored one may not know of them. So a queue asks the claim's partition before it gives a worker any cancellation.
That costs a round trip and a commit for each. The answer also brings the claim as it is now, with what is paid.

A worker may still have taken the chore a moment before the hold. Such a cancellation was committed, so some step or operator did ask for it, and the operator's reconciliation finds it.
