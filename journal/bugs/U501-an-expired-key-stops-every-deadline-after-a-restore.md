# U501: an expired key stops every deadline after a restore

Status: fixed.

A model tester found it. A restored cluster has an agent's key that has expired. `key list` shows it as expired, so the operator confirms only the others. No deadline or retention period then runs in any namespace. `status` warns of a suspended key, and the list shows none. `key confirm --all` should avoid it. It came with the fix of O502.

**Cause.** `StopsWorkers` in `internal/server/directory/suspension.go` counts a key that has expired, and `keyState` in `cmd/intentledger/key.go` hides its suspension.

**Fix.** A suspended key stops the count only until it expires, and `status` warns of it only until then.

**Test.** `TestASuspendedKeyStopsNoPeriodOnceItHasExpired`, and `test/finds/operator/expired_key_stops_every_deadline_after_a_restore.py`.
