# The seven rules through the MCP proxy

The proxy had its own wrong answers. Five were programs that failed: a tool that asks for a capability, a redeployed server, a
forgotten session, an error without `isError`, and a decline inside a wrapped result. Five more came as reports: a fare charged
beside a refused flight, a second amendment made twice, and three chores that read something other than the claim. I reasoned
through the options below and built only the chosen ones.

## Calls that arrive together

The proxy sees no turns, so it goes by arrival. The MCP SDK starts each handler concurrently before any hook of ours, so the
order has to be taken in the transport, as each line is read.

A call with bad arguments fails in microseconds, possibly before the host has written the turn's next call. Nothing would be waiting
then, so a failure first kept its place for 100 ms, a number that I did not measure hosts for. [That window has gone](parallel-calls-in-go.md). I also thought of refusing the next call after
any failure, which would cover a host that sends a turn's calls one by one. It would equally refuse a model that has read the
failure and pays for what stands, which is the common case, so that host is a stated limit.

## Whose change it was

The first proxy remembered nothing. But "its model made the change" and "what the model has seen" are known only to the process. It now keeps two
things for each task: the effects that its model cancelled, and the ledger's view as of the last call. Losing the first costs a confirmation.
Losing the second means that a payment is judged as of its own Begin, as it always was before.

Calls that overlap each save a view that lacks the other's work. Keeping either would refuse the payment after two parallel
bookings, so both are dropped.

I guessed that a refund by `on_loss` would count as the provider's change, and only make the view stale. The existing test showed that the
ledger puts it down to the cancelling step, so the model was asked to confirm its own cancellation. What goes along with a cancellation now counts as the model's own.

One step holds all effects of a kind. Once any session has reopened it, a late retry meets only the drift guard. If nothing of that kind
stands by then, the retry books. A step for each subject narrows that.

## Amendments

The proxy used to choose an amendment's base before Begin, while an earlier amendment could still be in doubt. It now settles the step first, and then
reads. A model that has not cited the latest change gets a claim on a base that is amended already. The ledger can replay such a claim and can
never grant it, so the proxy needs no total for it. Working one out would fail for the repeat of a refund of 200 from 300.

## Evidence of success

| Option | Why not |
| --- | --- |
| Require `done` | It breaks every file that follows the guide. |
| Check every call that has no `done` | It doubles the provider's requests, and an opaque provider's calls would all wait for a person. |
| Want the fields that the cancel reads, or fields at all where a search can decide, and no usual sign of failure | Chosen. |

That still believed `sold_out`. [GT1](bugs/GT1-sold-out-counts-as-booked.md) has the rule that replaced it.

## A server that changes

Checking the tools again only when the host lists them would pass the failing program, but most hosts list once. So the proxy lists before each call.
That also settles the forgotten session: a 400 to the listing proves that no tool ran, while a probe after a call's 400 would not, since the
session could have ended after the tool acted. Reading the SDK showed that a 404 with a JSON-RPC error in it did not end the session either.

The listing costs a round trip. Small calls added 3.7 to 4.0 ms to the Go SDK's 5.9 to 6.9 ms, on a machine with a load average near 100.
The earlier figure, 0.6 ms on 3.3 ms, was from a calmer one, so the two do not compare.

## Variables in a chore

| Option | Why not |
| --- | --- |
| Refuse `{env.NAME}` in a check or cancel | It breaks files that use it rightly. |
| Store a hash, and leave the chore to a proxy with the same value | An order whose proxy has ended would never be cancelled. |
| Store the values in the claim | Chosen, at first except for names that look like credentials. The file now [says which are secret](bugs/GT2-proxy-stores-a-checks-key.md). |

The ledger tells a repeat by its request's bytes, and those now include the variables. I first sent a refused repeat again with the stored bytes only if the effect
itself matched. A run against the released binary showed that an amended effect was missed, so the proxy looks at every part.

## Why the proxy opens no stored turn

`OpenTurn` takes all of a turn's calls at once, in one attempt. MCP does not say which calls belong to one turn, and each call is an attempt of its own.

| Option | Why not |
| --- | --- |
| Gather the calls that arrive within some time into a turn | It is the window again, and every lone call waits for it. |
| One attempt and one turn for a whole session | A turn is not known when its first call must go, and one failure would withhold all later calls. |
| Leave the order to the ledger's rule on owed bookings, and to the notes that failed calls leave | Chosen. It also holds between proxies. |

## A charge's amount

The ledger can take what is already paid off a charge, and grant the rest. The proxy passes the model's arguments on unchanged, so the provider would
charge the whole while the ledger recorded the rest. It therefore marks every charge and capture as `Net`: the amount is the call's own.
