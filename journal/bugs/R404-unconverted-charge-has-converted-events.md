# R404: unconverted charge has converted events

Status: fixed.

A model tester found it. A Stripe charge in ISK states no purpose. After a whole refund by hand, the ledger still has 3,960,000 of its 4,000,000. That breaks C84, C97. 0.7.0 was right.

**Cause.** The Python provider converted the units of its events, but not those of the charge.

**Fix.** Commit 291740c3, after which the script passes.

Test: `test/finds/new-rules/unconverted_charge_has_converted_events.py`.
