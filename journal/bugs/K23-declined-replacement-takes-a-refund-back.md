# K23: a declined replacement takes a refund back

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. The old charge named its room by token, and the room had gone. The second try was 500 for 450.

**Cause.** See [K20](K20-second-cancel-takes-a-refund-back.md). A charge that was cancelled for a replacement was not moot.

**Fix.** It now is, until its step finishes.

**Test.** `wanted.txt` in `internal/server/ledger/testdata/scenarios`.
