# I3: a node that returns after a recovery honours a revoked key

Status: fixed.

A tester (a model) found it in 0.3.0. For up to a second a revoked key worked at that node, and a good key was called unknown.

Its copy of the directory was of the history that the recovery had left. A read of the directory then succeeds without replacing the copy, and the front door took
success for proof that the copy was current. So did the management of keys, backups, and the answer that a provider is unknown. Such a read is now `unavailable`
until the copies are merged, in the one place that all of them pass.

Test: `TestANodeWithARivalCopyPassesNoReadUntilTheyAreMerged` in `internal/rigs/sim`.
