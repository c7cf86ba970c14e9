# The kept share

An effect that is cancelled for a replacement keeps its money. Up to 0.7.0 that followed from what was *listed*, apart for budgets and accounts,
and each caller subtracted its own idea of it. Six bugs came of that.

Now one predicate says whether a share is kept, one function finds the claims that take its place, and one sets those against it. They are in `internal/server/ledger/kept.go`.

**Not in the fold.** A budget's exact sum could be kept as facts are folded, but then it would depend on the order in which a task's claims are loaded.
It is worked out when a claim is judged. With over 256 replacements under way the fold's sum is used, which can only be too high.

**Not by listing more.** Listing every vacated charge as UNPAID would have made the old rule right, but a step's Finish reads that listing as a sign that something is left to pay for.
So such a charge is listed only once its step has stopped.
