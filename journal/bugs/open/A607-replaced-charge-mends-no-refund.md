# A607: a replaced charge mends no refused refund

Status: limit. It is a safe refusal.

A model tester found it. A step caught a refund's CONFLICT and replaced its charge with a smaller one. It was UNMET at every try.

**Attempt.** Up to 0.8.0, TypeScript and Go took a lower sale in that slot for the refund. That bred K701 and A705, which lost refunds.

**Why it stays.** Nothing says whether a charge of 220 is a price of 300 less the refund, or a price of 220 from which the refund is still owed. A step that means the first sets `allow_undone`.

`test/finds/new-approvals/replaced_charge_mends_no_refund.py` shows it.
