# Y210: a refund's id replaces its charge's receipt

Status: open. No fix has been tried.

A model tester found it. Settle a charge as undone, and give the refund's id. That replaces the charge's own receipt in the statement.

**What is right.** Both receipts.

It has no test yet.
