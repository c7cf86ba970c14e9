# K314: redelivery drops an approved refund (Vercel)

Status: fixed. Found by a model tester.

A refund waits for its approval. The job comes again, its model only talks, and the step finishes. The yes is handed that text, and nothing is refunded or listed.

**Cause.** `unmade` in `ledger/approval.go` counts a waiting call only for the attempt that resumes its question.

**Script.** `test/finds/clients/vercel_redelivery_drops_an_approved_refund.py`

**Fix.** A fresh run cannot finish over the calls of the step's last question until some run has come back to it.

**Test.** "a second delivery does not finish over a call that waits" in `sdk/typescript/test/approvals.test.ts`.
