# Rules in the server in place of special cases in the SDKs

## The problem

The five promises held, and the layer above them still lost money under default settings. Fifty-three small programs each
ended wrong, and 27% of 2,000 generated trips ended wrong with nothing listed. It was the second round of such faults. The
rules for a first booking had not been carried over to changes, and name folding, overlap, `if_differs`, `requires` and the
search for an earlier amendment were each written three or four times, in the SDKs.

[protocol.md](../docs/protocol.md#keeping-a-trip-right) has the rules as built. This entry is about rules 1 to 4.
[loose-ends.md](loose-ends.md) has the others.

## Ordering: what was tried

| Design | Result |
| --- | --- |
| One version number for the task, shown at Begin | Failed in a throwaway trial: a late retry's Begin simply sees the new number. |
| Parts of rules 1 to 3, by scanning the task's history at each request | 515 wrong trips of 2,000 became 123. It cannot ship: a task may have a million effects. |
| The same rules on a log of changes, with `if_differs` in the server (kept) | 19 of 600 were wrong before any SDK had changed. Eighteen of those were one fault: the SDK did not yet say that a cancel covers amendments. |

A change is rare beside a booking, so each gets a small fact of its own, and the fold keeps them in order and by kind and
subject. Rule 1 reads that list back to the step's first Begin, and rule 2 back to the caller's view. A task with no change has no
list, and an ordinary effect's history is byte for byte as long as before.

The changes could have been derived from the moves that histories already hold, with no new fact. But nodes of the last release
would then write summaries without them, and two replicas would answer differently. So they are facts, from level 2 on, and the
rules know nothing of earlier changes.

## A view is more than a position

The design gave a resumed run "the position at which it was saved". No single number works:

- With the saving attempt's Begin, its own swap counts as someone else's. Every approval after a change would be asked twice.
- With the position of its last answer, a change that another step made in between is hidden. A run that read a price, booked a
  flight, paused and resumed would pay the old price.
- If a refusal advanced the position to the end, being told of a cancelled flight would excuse an unseen change of hotel.

So a view is a position and a short list: the attempts whose work the caller knows, and the changes that refusals have shown it.
It travels as opaque text in each request, so the server stores nothing for it.

A retry that adopts its predecessor's swap causes the old room's cancellation after its own Begin, in the predecessor's name. An
attempt therefore also knows all the work of the attempts that it inherited from.

## Wrong guesses

- **A repeat needs no record.** A retry's first equal amendment is a repeat, and its second is new. The first version only marked the
  amendment as repeated, so a request that was sent again after a lost answer was the "second", and refunded twice. A repeat now
  records its claim id. Reading the first transcripts found this.
- **A late copy of a claim is harmless.** It was, while only an explicit request could cancel. With `if_differs` in the server, the
  late copy of a refused claim could replace what its attempt had booked since. A grant now keeps its `seq`.
- **Any ended effect makes its attempt stale.** A released SDK cannot say that it was told, so it could not pay again after a failed
  debit. A claim of that very slot is right on either view, and is now let through.
- **An over-budget claim may wait for whatever is reserved.** A claim in doubt at a provider that cannot say then held it for its whole
  patience, in `wayfarer`. It waits only for calls in flight.
- **A retry must always repeat its amendment before it makes another.** Ten of 332 trips in the TypeScript crash test stuck for good:
  the retry had changed hotels again, and had to amend the charge again. The rule now yields once the attempt itself has unfounded the effect.
- **Finish need only look at what the step counts on.** A payment step finished as done with 300 charged, though the room had been
  swapped for one of 450 during its call. The charge was listed, but the caller was not told.

## Where the rules depart from the design

- What a step does to its own effects does not make it "the last to change" a kind and subject. Otherwise one sub-agent's retry would
  shut out every earlier sub-agent that books other nights for the same guest.
- A client that sends no `if_differs` is never handed an AMENDED part, which the released Python SDK would ask for again without end. It also
  still counts on an effect that it is handed with `differs`, since the server cannot know whether it keeps it.

## Cost

An effect that needs and follows nothing makes as many allocations, reads, puts and bytes of history as before. It allocates about 350 bytes
more, because the messages have more fields.

## Two holes that one seed of generated trips found

Four other runs of 5,000 trips had no wrong ending. Seed 448949 had two.

- A step booked and died. A later one asked for the same room, was handed it, paid and finished. The first one's retry then swapped the room, since a step's changes to its own
  effects were exempt from rule 1. Now an earlier attempt's effect is also the work of a later step that has finished on it. A flag on the claim would have moved its position, and so made
  others' views stale. So the ledger searches 64 KiB of history after the grant, and only when a retry changes an inherited effect.
- A step's booking was in flight while a later one called the trip off. It then committed, was UNDONE at its charge, and was released. The room stood unpaid and unlisted, since a
  release lists nothing that its caller knows of. But that caller is told to drop the job. Now the release of a step that a later one has overtaken lists its work. It does not ask whether
  the step was really refused, since a refusal leaves no record.

## Both of those lapsed on long tasks

The search ended after 64 KiB, and "overtaken" looked at the last 32 changes. Past those the rule did nothing, and said nothing. Both are now kept by the fold.

**Who has finished on an effect.** Three ways were weighed, and the last was built.

| Way | Why not |
| --- | --- |
| Derive it from the links, with no new fact | A replica with a summary from the last release would lack it. |
| At each Finish, look up the maker of each effect that the step was handed | A step may be handed 10,000, and each lookup may read the store. |
| Note an effect once, when it is handed over while its maker is unfinished. A Finish then writes its order to the noted effects, in memory. | Chosen. A finished maker runs again only as the latest step, so most effects get no note. |

Only the latest finisher is kept. So the protection now lasts even if that step is reopened, which it did not before. An exact answer would need a list of all finishers,
stored again at each spill. A caller was told "done" on that effect, so I think the lasting one is also the better rule.

**Who has overtaken.** The changes that one step made to another's effect are in a list by the step's order. A refused or superseded change leaves it, so the answer is its last entry.
