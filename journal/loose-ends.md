# Loose ends

The flags of this entry have since become computed results: see [lineages.md](lineages.md).

## The problem

The list for a person had only claims that were unresolved, duplicate, unfounded or disputed. Small programs showed money going wrong with
that list empty: a room added after the charge, a traveller left roomless between a cancel and its replacement, a refund of 10 that took a charge for
no room off the list, a hotel that refused a cancellation while the card was refunded, and a checkout killed after its charge.

## How the list is kept

Two ways were weighed, and only the second was built.

1. Work the list out on each read, from steps and claims. It needs no new stored state. But `ListWaiting` spans every task of a partition and is fed by
   changes to claims, and a big task's settled claims are not in memory, so each read would scan.
2. Make each loose end a flag of a claim, set by the move that causes it and cleared by the one that mends it. A listed claim is then active, so it stays in
   memory, is replayed to a new leader, and is in the summary, all by code that existed.

The flags went from 32 to 64 bits. A claim grew from 296 to 304 bytes, within the same size class. For 20,000 plain effects the history is the
same 22,738,807 bytes as before. The price is that a task with a loose end stays in memory until somebody deals with it.

Mending needs indexes, since the mender is another claim: lost effects by slot, and claims by the intents that they need. Both follow from flags and
notes, and are rebuilt at a load. An added effect marks 64 dependents in one command, as a lost base does.

## Choices

- **Release is no death.** Listing every step that was given up would list each approval that waits, and each error that a caller has been told of. A
  crash-free run can end that way too. So only an expiry or an operator's fence lists a step. The first version stopped there, and missed that a step which gives up on a call
  in doubt tells its caller nothing of that call. Those claims are now listed too.
- **An added booking blames no step, and cancels nothing.** Programs that book in one step and pay in the next would otherwise stop finishing, and
  `cancel_on_loss` would refund a charge that is merely too small.
- **An amendment with no needs lets its step finish, and stays listed.** The ledger cannot tell a repricing from a goodwill refund. Naming the needs says which it is.
- **A refused cancellation has two answers.** KEPT writes the effect off, so that needs ignore it. But after a refused replacement the traveller still uses the
  old room, and a charge must include it, so EXISTS keeps it in use. A written-off duplicate had to give up its slot: the archive indexes only committed claims, so
  a big task would otherwise have answered differently from a small one.
- **A close passes a charge and comes back to it,** through the same path as `cancel_on_loss`. Sorting the effects by their needs would have meant a scan.
- **A cancellation of an amended effect has three answers.** An older worker cannot say what it undid. Refusing its answer would stop programs whose cancel function is
  right, so it counts, and is listed.
- **CONFIRMED after ENDED is always listed,** unless the effect was confirmed before. Reports out of order look just like a payment that succeeded after all.
- **Another task's token.** The plan was a plain CONFLICT. But one of the acceptance programs imports a booking under a token that it took from another task, with
  another receipt, and must succeed. So an import that may be the same effect is refused, and one with a different receipt is recorded and listed.

## What went wrong

- The simulator's model judged at level 0, so the first landing broke most of its tests. Once it judged at the leader's level, 4,999 of 5,000 seeds were clean. The other was the
  audit's mistake: it expected `cancel_on_loss` to refund a charge that a close must keep.
- With rules 1 to 4 it then found two real faults. A replacement of a duplicate was granted while the duplicate stood, and a reopened step could not learn
  which replacement it had to give up.
- Random commands against a task that is reloaded each time found one difference in 205 runs: a step that adopted a disputed effect was STALE only after a
  reload, because the changes that it had noticed are cached and not stored.
