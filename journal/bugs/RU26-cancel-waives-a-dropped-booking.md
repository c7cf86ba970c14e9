# RU26: a cancel waives the payment of a booking that its charge had dropped

Status: fixed.

An independent tester (a model) found it. A charge was listed for leaving out a flight. A step cancelled that charge, and the flight stood unpaid and unlisted.

**Cause.** A step that cancels a charge does without all that is listed on it. That is now only what the charge was for.

Test: `wanted.txt` among the ledger's scenarios.
