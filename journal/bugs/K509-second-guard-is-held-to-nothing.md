# K509: a second guard is held to nothing

Status: fixed.

A model tester found it. Two parallel guards of a TypeScript step got one approval. The second call rose from 200 to 900, and was booked.

**Cause.** The SDK sent only the pausing call, and the ledger took the second pause for a repeat.

**Fix.** The SDK sends every call that is in its guard. The ledger adds a later pause's calls to the question.

Tests: `approved_terms.txt` among the ledger's scenarios, and TypeScript's `approvals.test.ts`.
