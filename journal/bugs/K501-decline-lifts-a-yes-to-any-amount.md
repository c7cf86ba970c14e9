# K501: a decline lifts a yes to any amount

Status: fixed.

A model tester found it. A guard asked about 300. After the yes the card was declined, and a second try at 900 was paid.

**Cause.** A403's fix freed the slot for any amount once a claim in it was void.

**Fix.** A fallback may cost no more than the approved call.

Tests: `approved_terms.txt` among the ledger's scenarios, and `test_a_decline_does_not_raise_what_a_yes_covers`.
