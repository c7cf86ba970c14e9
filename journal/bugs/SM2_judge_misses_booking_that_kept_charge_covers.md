# SM2: the simulator's judge misses a booking that a kept charge covers

Status: fixed.

At seed 23294 a step swaps a room of a charge of 73 for one of 47, and keeps the charge for another room, of 26. The step finishes, the inn ends the room of 47, and the ledger lists the charge.
The judge said that the step had walked away from it.

**Cause.** The prices add up by chance, so the ledger takes the charge to pay for both rooms (`goOnWatching`, as in 0.8.0). Listing it is right. The judge knew only the bases that a step had named.

**Fix.** The judge accepts the listing if the vendor has ended a booking that took the place of a base, and that costs exactly the rest of the charge. The manual now states the rule.

**Test.** `go run ./cmd/simulate -seed 23294`.
