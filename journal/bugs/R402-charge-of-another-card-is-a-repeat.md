# R402: charge of another card is a repeat

Status: fixed.

A model tester found it. A step charges a tenth of its room to a Visa, and fails. Its retry asks to replace that with the whole price on an Amex. It is handed the Visa's 30, and finishes with nothing listed. That breaks C18, C36. 0.7.0 was right.

**Cause.** `hashCall` in `call_notes.go` hashed the amount with the prices of the needs, so any other amount passed for a repriced call.

**Fix.** Commit 291740c3, after which the script passes.

Test: `test/finds/new-rules/charge_of_another_card_is_a_repeat.py`.
