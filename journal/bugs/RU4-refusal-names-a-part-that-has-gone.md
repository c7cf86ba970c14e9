# RU4: a refusal names a part that has gone

Status: fixed.

Seed 8176851 of test/model found it. A person cancelled a room while its amendment was FOUND. A repeat of the booking was rightly CONFLICT, but it named the cancelled part, and advised a new `claim_id`.

**Cause.** The first part of an effect was taken to lead to the last. It does not if it went before the amendment was committed.

Test: `rare.txt` among the ledger's scenarios.
