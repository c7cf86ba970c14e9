# K44: a charge is kept on needs that its caller has not seen

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. Between a refusal and the model's `keep_as_is`, another session raised the room from 300 to 900. The charge was kept, and left the list. Go's `KeepOn` did the same.

**Cause.** The ledger judged the view of a claim and of a cancel, but not of a `rebase`.

**Fix.** A `rebase` is STALE as a claim with those needs would be.

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`. `test/model` predicts it.

**The proxy.** One that has just started has no view for the ledger to judge, and the token was the charge's own. It now also holds a digest of the needs that the refusal shows.
A process that did not offer the token accepts it only while those are unchanged. `TestKeepAsIsCoversOnlyWhatItsRefusalShowed` in `test/mcp/unread_test.go` tests both kinds of host.
