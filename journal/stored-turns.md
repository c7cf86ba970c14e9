# Stored turns and approvals

The rules are in [turns.md](../docs/turns.md).

## The problem

In 0.6.0 the ledger judged a turn dry and kept nothing. Go, Python, TypeScript and the MCP proxy each enforced the order, stopped at a failure, and journaled a view at a pause.
A review counted about 1,370 lines for turns in the four, 1,070 for views and approvals, and 1,010 for the order of parallel calls. Each copy had bugs of its own.

Under Temporal an approval was a boolean, which does not say which question it answers. The adapter guessed from digests of the activity's arguments and counts of its refusals.
E30, E46, E63, E65, E68, E71 and E82 were all mends of that guess, and it still paid 900 on an approval of 300 (P38, KU3).
Under LangChain a rejection was read from the final messages, so a summary erased it.

## Who keeps the order

| Option | Why not, or why |
| --- | --- |
| The client asks for the turn's next call, as the design's model did | A framework runs each call on its own thread, so the client would still need a dispatcher. A later call would cost a round trip after its wait. |
| The client reports the end of every call | One more write for each call, and the ledger would take a client's word for a success. |
| Each claim names its turn, and waits at the ledger | Chosen. Parked claims and their wake-ups existed already. The ledger reads success from the claim's own state, and a client reports only what the ledger cannot see. |

A client's word can only stop a turn, or end a call that was declared open-ended. So a client that forgets to report leaves calls waiting, and sends none too early.
A lone call opens no turn. `test_only_a_turn_of_several_calls_costs_a_request` counts the requests: none more for one call, and one `OpenTurn` for two, where 0.6.0 had one `CheckTurn`.

Two things had to be added once claims waited at the ledger:

- A replacement that waited behind a keep had the lower seq, and passed for a late copy. A call now takes on the seq of those that went ahead of it.
- A tool may make a second protected call from within its provider call. The first draft took that one's commit for the tool's, and let the next wave go.

**What stays in a client** is the gathering: each call runs to its first request, so that the framework's guards and approvals have spoken. Only the client can see that a framework
has queued a call, so it also gives up on one that never starts. I expected Python's `turn.py` to shrink. It grew from 248 lines to 354, because it now also reports ends and watches for such stalls.
What went is the deciding. `approval.py` fell from 116 lines to 42, `pauses.py` from 76 to 39, and `drift.py` from 223 to about 205. The server gained 1,200.

## What an approval is

| Option | Why not, or why |
| --- | --- |
| The view itself, passed through the workflow | It needs no storage. But a retry under the same approval must know its earlier tries' work, and a rejection needs somewhere to live. |
| An id that the client makes from its calls | A second question about the same calls would have the same id, and the old yes would pass for it. |
| The offset of the fact that paused, with the floor and a hash of the task | Chosen. Two trips with the same history have the same offsets, hence the hash. |

The age of an approval is judged by the rule that already judged views. The only new line in that rule puts the approval's view in place of the one that a request sends.
The model's "STALE for ever" needs no stored flag, since the view never gains another's change.

No approver's name is stored. No adapter is told who answered, so the field would be empty. The task's history has the question and its answer.

**Temporal activities that do not pass the id** cannot be told apart, as P38 shows. They are held to their first question, and fail with the upgrade step once it is stale.
They fail under a new type, because a workflow that asks again on `Stale` would ask a person for ever. A workflow that has no question of its own gets the step's oldest view.
It must not borrow another's id, or its own changes would count as approved for that one.

## Rejections

The first plan was for the adapter to detect a rejection, and report it. LangChain shows none: the call just never comes. So a paused call is owed until it comes back in an `OpenTurn`.
An explicit rejection adds only that a late yes cannot overturn it.

Owing it for the whole step was rejected. A model that cancels the room after a "no" could then never finish, even in a fresh run. It is owed by the attempts that carry that conversation on.

At first a rejected call was made good by any later grant in its slot. With stated money, one refund then made good another, and a release that was made later made good nothing. Follow-ups now go by their key.

## Storage

One kind of fact holds a protobuf message. An unfinished step keeps only each call's wave and state, and each pause's offset. Intents, amounts and memos are read from the history when they are needed.
Reserved decision keys would have needed no new fact, but every 0.6.0 SDK would be sent them at each Begin. A step with no turn stores nothing more, and has one more pointer in memory.

## The 50 ms window

A retry's parallel calls outside a turn waited 50 ms to be ranked. The ledger now refuses money while a booking is owed, so safety needs no window. Two timer-free rules keep the old answers:
a call that is refused as Drift asks again once a parallel call has accounted for something, and a call goes after those that started earlier and have more to do with an inherited effect.

My first draft had neither the second rule nor its levels. A conformance scenario then failed: a tip went ahead of a guarded change, and its refusal put the attempt at odds, which refused the change.
It also booked a car that was gathered just before a refused room, and I wrongly eased that test. Async calls now give way for a turn of their own loop, and the test is as it was.
On threads, a booking that starts first may now be made although a later call is refused, just as if they ran one by one.

## The simulator

Seeds from 40,000 that divide by three run *outings*. Their clients send all of a turn's calls at once, bring back any id that they were ever given, and forget rejections.
The provider judges each grant from its own books. Five faults were planted by hand, and each failed the first such seed, 40002:

| Fault | Caught as |
| --- | --- |
| No call waits for its wave | A grant before its turn's deposit was made |
| A failure stops nothing | Clients that never end |
| A request's own view overrides the approval's | A charge for another room than was shown |
| A rejection is not final | A grant after the turn had stopped |
| Finish ignores paused calls | A finish with no charge |

## What is left

- The MCP proxy cannot see which calls belong to one turn, so it still orders them by arrival.
- [Approved terms](approved-terms.md) has what was added for calls that no adapter could foresee.
