# Holding a yes to its terms

The rules are in [turns.md](../docs/turns.md#the-terms). In 0.7.0 a yes was checked only if its adapter had foreseen the call, and found its pause again. Every miss meant "send".

## A call that nobody can foresee

| Option | Why not, or why |
| --- | --- |
| Run the tool dry at the pause | A plain tool may do anything before its protected call. |
| Always refuse | The next question is as blind, so the step never ends. |
| Refuse once, and keep the amount in the worker | A fresh run would be blind again. |
| Refuse once, and keep the amount in the step, by a digest of the tool and its arguments | Chosen. |

That alone would ask twice about every `(input) => pay(input)`. So an amount passes at once if the person could see it: it is among the arguments, or is the total of the needs on the question's view.
Such a tool's intent is not compared, and neither is a price that happens to equal another of its arguments.
A plain tool with several hidden amounts is refused once for each.

The adapters foresee more, so that few calls are blind. They inject the run's context, and price a charge on the bookings that wait with it.

## What the generated test found

`sdk/python/tests/test_approvals.py` crosses 15 ways to ask with five shapes of tool, three changes and three faults. It found three mistakes in the first draft.

- A call whose room and amount had both changed was refused for its amount, which moved no view. The second yes was then stale over the room. Such a turn now gets its dry run too.
- A blind call that was stale over its room taught the step nothing, so it needed a third question.
- In a subgraph, a yes that was delivered twice was left over, and LangGraph gave it to the model's next question. The adapter now uses it up when it refuses the approved call.

Generated trips found a fourth. A plain tool that only waited for its turn's charge was refused as unforeseen, though nobody had to approve it.
Its terms are now stored if it has come as far as its claim. Otherwise it is held only to the question's view.

## Failed follow-ups

Each SDK had its own guess at what makes a failed refund good, and each was wrong in its own way. They now send the call's terms, and `made_good.go` decides.
A node of 0.7.0 ignores those terms, so nodes must be upgraded before SDKs.

## A guard's call, which has no id

| Option | Why not, or why |
| --- | --- |
| Know it by its exact slot | A run that chose six nights for two passed as another call. |
| Refuse every claim until the approved one has come | A parallel call that needs no approval would be refused, and so would a guard's own mail. |
| Refuse every guarded claim that the question lacks | Code with one approval and two guards in a row would ask for ever. |
| Until the approved call has come, refuse overlapping claims and guarded ones. After that, refuse dearer ones in its slot | Chosen. |

The ledger records that the call has come, since a refusal such as OVER_BUDGET leaves no claim to infer it from.

An edit at a LangGraph guard could have counted as `edited`. But an update of a note would then let a new quote through, so the guard asks again.
