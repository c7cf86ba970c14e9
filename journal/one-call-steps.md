# Fewer writes for an effect

In 0.6.0 an effect cost four or five writes: Begin, Claim, Mark, Commit and Finish, and one more for a decision. Each is a replicated sync, and each is one more chance to meet a slow
one. In the fleet's workload, 91% of effects had a Mark. The rules are in [the protocol](../docs/protocol.md). This is why they are so.

## The Mark

A Mark tells a later worker that the call may have left. That matters only where the check *repeats* the call: without it, a check would make a booking that the dead worker never
asked for (bug P1). A fencing check only looks and shuts the token, so it gives the same answer with a Mark or without.

| Option | Why not, or why |
| --- | --- |
| No Marks at all | A prototype did that. The fleet's p99 fell to 0.78 of what it was when calm, and to 0.43 after a loss. But it reopens P1. |
| A setting of the provider in the cluster | A worker whose code has a repeating check would obey a setting that was made for other code. |
| The worker's own provider says so | Chosen. `fencingCheck`, `fencing=True` and `Fencing` are beside the check itself. A provider that says nothing keeps its Mark. |

It removes five in nine of the fleet's Marks. The others are at idempotent providers, and stay.

## Begin with Claim

| Option | Why not, or why |
| --- | --- |
| Answer Begin before it is durable | A new leader could give the same epoch to another attempt. |
| Put Begin off until the first claim | A step that thinks first would no longer fence its predecessor, or learn that the step is finished, until it had thought. |
| A new method | It needs its own routing, admission, tally and audit, and an old node would refuse it, so each SDK would need a fallback. |
| A field of Begin | Chosen. An old node ignores it, and the answer then has no claim, which the SDKs must handle anyway. |

The claim is made only for a step's first attempt, and only if it is granted at once. Otherwise the answer has none, the ledger keeps no trace of it, and the SDK claims as it always did. So waiting,
replays, duplicates and refusals have one path in each SDK, and not two. A later attempt must read what its predecessors did before it claims. A repeat of the Begin gets the grant that the first got, and never a new one.

The price: if the answer to Begin is lost for good, a claim is open that nobody holds. Go withdraws it when its caller gives up. Otherwise it lapses with the lease, like any claim of a dead worker.

Finish already carried commits. It now carries decisions too, as does Begin, so a note that nobody waits for costs no write.

## How it was checked

- A test gives the same requests to two ledgers, joined in one and in turn in the other, and compares them.
- `test/conformance/scenarios/one_call.txt` has P1's endings and failovers, and runs in Go, Python and TypeScript.
- The simulator uses the joined Begin from seed 12,000,000,000 on.
- `test/model` does not know the joined Begin.
