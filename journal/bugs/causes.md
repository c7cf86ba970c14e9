# Causes that many bugs share

These were mended together, in 4eab22e. Each linked entry has the designs that were tried, the wrong guesses and the cost.
The tests that the bugs' files name came with that work, and cover each kind. They were matched to the bugs afterwards, by reading.

## The last change to arrive won

Nothing ordered one step's changes against another's, so the last to arrive won. The ledger now keeps a log of changes, and the later request wins. See [seven-rules.md](../seven-rules.md).

## Old views

A caller could act on what it had seen before a change. Each request now carries a view, and the ledger refuses one that is out of date. See [seven-rules.md](../seven-rules.md).

## Guessed repeats

Each SDK guessed for itself which earlier change a call repeats. The ledger now judges that, and an effect has one successor. See [seven-rules.md](../seven-rules.md).

## Failures did not stop a turn

A failed or waiting call did not stop the calls after it, or the step's finish. A turn is now judged whole, and stops at its first failure. See [whole-turns.md](../whole-turns.md).

## Claims lacked terms

The claim lacked something that a check or a retry needs. It now carries the amount, the request and the needs. See [seven-rules.md](../seven-rules.md).

## Guessed input

Input with two readings was guessed at. It is now refused, or listed for a person. See [seven-rules.md](../seven-rules.md).

## Unlisted loose ends

Only claims in doubt were listed. Every loose end now is, until a step or a person deals with it. See [loose-ends.md](../loose-ends.md).

## The proxy trusted its upstream

The proxy took answers and arguments at face value. It now wants evidence of success, and takes a chore's inputs from its claim. See [mcp-rules.md](../mcp-rules.md).

## Observers kept apart

Observers replayed their calls in a task of their own. They now record them in the real task, and refuse changes. See [observe-only.md](../observe-only.md).

## Partial failures

A fault that took only part of a node, a network or a worker was not allowed for. The linked entry has the cause and the cure. See [partial-failures.md](../partial-failures.md).

## Provider settings

A change of a provider's settings could be made by a worker that knew less, or be answered before it held. Weakening now needs the current version, and the answer waits for every partition. See [provider-settings.md](../provider-settings.md).

## The SDK guessed how a call ended

After a call, Go and TypeScript chose the caller's error from what they had seen themselves: a timeout, a receipt that would not encode, a decline. It now comes from
the ledger's record of the claim: made, not made, or unknown. See [T9](T9-tool-timeout-hides-a-made-booking.md), [T10](T10-made-booking-is-told-not-done.md) and [W17](W17-confirmed-booking-is-told-not-performed.md).
