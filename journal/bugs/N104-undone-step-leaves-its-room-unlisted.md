# N104 and N105: a step that is refused as UNDONE leaves its work unlisted

Status: fixed.

A checker (a model) found both in 0.6.0. A step booked May (N104) or cancelled its own room (N105). It was then refused a later step's June, and released. Nobody would retry it, and nothing was listed.

**Cause.** A release counted as a death only if a later step had changed another's effect. Here the later step had only booked.

**Fix.** The refusal is noted, and that attempt's release counts as a death.

Test: `stopped.txt` among the ledger's scenarios.
