# R401: charge for other tokens is a repeat

Status: fixed.

A model tester found it. A step charges the total of a room's token, and fails. Its retry asks to replace that with the total of the room's and a flight's. It is handed the 300 of 500, and finishes with nothing listed. That breaks C18, C36. 0.7.0 was right.

**Cause.** `hashCall` in `call_notes.go` left out the needs that are named by token.

**Fix.** Commit 291740c3, after which the script passes.

Test: `test/finds/new-rules/charge_for_other_tokens_is_a_repeat.py`.
