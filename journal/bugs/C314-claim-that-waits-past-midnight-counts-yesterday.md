# C314: a claim that waits past midnight counts on the old day

Status: open.

A tester (a model) found it in b9761348. A claim waits past midnight for an exclusive slot. It counts on the old day, so 2,000 is granted on a daily limit of 1,000. The script needs `cc`. That breaks the promises C131, C135.

**Cause.** `afterApply` in `internal/server/partition/accounts.go` keeps the time of the first ask.

Test: `test/finds/core/claim_that_waits_past_midnight_counts_yesterday.py`.
