# GT3: a resent Commit says to try again on a finished attempt

Status: fixed.

A tester (a model) saw it in three of three runs with failing webhooks and a restart of all nodes. A Commit with `finish` landed, its pending effect failed, and the resent copy showed the claim as ended.
The Go SDK returned `ErrNotPerformed`, which invites another try, and that failed with "the attempt has ended". The books stayed right.

**Fix.** A pending effect's Commit no longer finishes the step, as in Python, so the attempt is alive and can try again. If a final effect has gone by the time that a resent Commit is answered,
the error is an `*Undone`, as a retry's Begin would get.

Test: `aResentCommitWhoseEffectHasFailedIsNotToldToTryAgain`.
