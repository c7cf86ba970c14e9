# R516: short retry forgets a second choice

Status: open.

A model tester found it on real nodes. A step's Visa is declined, so it charges an Amex and fails. The second attempt fails between the two calls. The third refunds the Amex for the Visa, is declined, and charges the Amex again. That breaks C18. At 320b17fc it was wrong too.

**Cause.** `forgetSecondChoices` in `declined.go` takes any failure after a decline for a wish to make that call anew. docs/protocol.md describes this, and R406 remains in that case.

**Test.** `test/finds/new-rules/short_retry_forgets_a_second_choice.py`.
