# O702: the release line of a known capture matches nothing

Status: fixed.

A model tester found it on real nodes. A statement has the `release` line of a capture with `releases_rest`. It was taken for a call made outside the ledger. While its sale was being cancelled it held up the cancellation and the new charge, so the retry charged again.

**Cause.** `ListCalls` did not say that a capture had released the rest.

**Fix.** `ProviderCall.releases_rest` says so, and the line matches.

**Test.** `TestAReleaseLineMatchesTheCaptureThatMadeIt` and `test/finds/operator/release_line_of_a_known_capture_locks_out_a_charge.py`.
