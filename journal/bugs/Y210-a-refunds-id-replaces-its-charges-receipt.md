# Y210: a refund's id replaces its charge's receipt

Status: fixed.

A model tester found it. Settle a charge as undone, and give the refund's id. That replaces the charge's own receipt in the statement.

**What is right.** Both receipts.

**Cause.** The page took the last payload in a claim's history for its receipt.

**Fix.** A cancellation's receipt has a line of its own.

**Test.** `test/console/figures.test.js`, in a browser.
