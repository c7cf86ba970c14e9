# KU8: a charge with no needs stays unlisted after its room changes

Status: fixed.

A reviewer (a model) found it in 0.6.0, whose README gave it as a limit.

**Cause.** Nothing tied such a charge to a booking.

**Fix.** It is taken to be for every earlier booking, and is listed when one changes. No request is refused for that. See [lineages.md](../lineages.md).

Test: `basis.txt` among the ledger's scenarios.
