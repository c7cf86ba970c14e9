# YG2: masking spoils an account's ids

Status: fixed.

A model tester broke the first fix of [XG22](XG22-an-echoed-credential-is-stored.md). An account's name beside a password was masked in an id, so a cancel deleted `REDACTED-1` and took the 404 for success. A masked number spoiled the JSON.

**Cause.** Every variable of a secret's place counted as a secret.

**Fix.** Accounts and numbers are not masked, and no cancel goes with a mask in it.

**Test.** `TestMaskingSpoilsNoAnswerAndNoCancel`.
