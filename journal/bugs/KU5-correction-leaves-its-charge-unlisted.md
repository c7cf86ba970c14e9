# KU5: a correction of a room leaves its charge unlisted

Status: fixed.

A reviewer (a model) found it in 0.6.0. A room was corrected from 300 to 450, and its charge of 300 was not listed.

**Cause.** Only a room that went or was added marked its charges.

**Fix.** One comparison of a charge with its bookings, which counts amounts. See [lineages.md](../lineages.md).

Test: `basis.txt` among the ledger's scenarios.
