# O708: a reconciled release is not its step's

Status: fixed.

A model tester found it. After the backup a step holds a card, releases the hold, books and dies. Once the statements were applied, its retry was DRIFT for ever, or held again.

**Cause.** The release was recorded as the hold's end at its provider, so the retry's hold was a new call.

**Fix.** During a hold of the ledger, a release with its own token and the hold's step is recorded as that step's part. Both calls enter the step's book.

**Cost.** A statement does not show whether the step released its hold to give up. The retry of one that did is handed the hold, and is STALE at its next call. The retry after that holds anew.

**Tests.** `TestARetryIsHandedItsImportedHoldAndRelease` and `test/finds/operator/reconciled_released_hold_is_held_again.py`.
