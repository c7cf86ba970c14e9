# Q7: a refund during a crashed change is taken back

Status: fixed.

An independent tester, a model, found it. A change died between its swap and its charge. Another step refunded 50, and the change's retry charged the whole price.

Whether an amendment was a refund went by one flag: anything off an unfounded charge was a repricing, and anything off another was a refund.
`refunds.go` now also looks at whether the amendment names its needs, at who left the charge unfounded, and at whether the new total is just what the needs cost.

`internal/server/ledger/testdata/scenarios/refunds.txt` shows it, and failed before the fix. `outgrown.txt` had a goodwill refund of an unfounded charge that did not count, and now does.

The ledger is not told the purpose of an amendment, so this is inference. A refund that brings an unfounded charge exactly to its new price counts as a repricing.
