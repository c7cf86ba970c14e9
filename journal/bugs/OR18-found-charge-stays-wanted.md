# OR18: a charge that was cancelled while FOUND is wanted after another took its place

Status: fixed.

Seed 7053222 of test/model found it. A FOUND charge was cancelled while it had nothing to pay for. Another was made in its slot and given up. A later room then listed the first as UNPAID.

**Cause.** No claim continues the lineage of one that was never committed, and the search by slot found only charges that were listed or had refunds.

Test: `rare.txt` among the ledger's scenarios.
