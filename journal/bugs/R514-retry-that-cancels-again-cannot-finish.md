# R514: retry that cancels again cannot finish

Status: fixed.

A model tester found it on real nodes. A step charges a deposit, books, cancels the deposit and is killed. Its retry picks another room, goes on after the STALE, and cancels the deposit too. Its `Finish` is STALE, and the next attempt charges and refunds a second deposit. All three SDKs. That breaks C18. At 320b17fc it was right in Go and TypeScript.

**Cause.** K505's fix: `misled` in `misled.go` no longer excuses a `Finish`. The STALE has closed the book, so `noteOfCancel` in `call_notes.go` lets the repeated cancel set nothing right.

**Test.** `test/finds/new-rules/retry_that_cancels_again_cannot_finish.py`.

**Fix.** A cancel tells the attempt that its effect has gone, even once the book is abandoned. Python then drops its own record of the loss.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
