# QA9: a late webhook records a refund that has failed

Status: fixed.

An independent tester (a model) found it. A worker sends a refund of 80 and dies. The check finds it as `re_1`, and the bank then reports that it failed.
A late "re_1 was created" was recorded as a new refund from outside, so the ledger said that 220 of 300 was paid.

**Cause.** A report's id was looked up only among the sale's committed parts. A refund that ends while FOUND is never one of those.

**Fix.** A task knows all the claims that were granted to amend each part. The lookup also covers those that ended uncommitted. That index is rebuilt on loading, and not stored.

**Test.** `failed_while_found.txt` in the ledger's scenarios. Before the fix, its first total was 220.
