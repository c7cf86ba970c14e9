# Retries of a change that is half done

Two traps were only described in the manuals. Both are now closed in the SDKs, with `test/conformance/scenarios/half_done.txt` as the test.

**A step that books and then amends.** Its retry asked for the booking again, and the ledger compared that with the amendment. It was told
`differs`, or with `replace` would have cancelled a good booking. A retry that inherits an amendment now reads the task's log once, and is handed
the effect that the same call made. The amendment stays owed, so a retry that does not repeat it is refused as DRIFT.

The log had only an effect's actual amount, so at first a call that claimed one amount and was charged another was not recognised.
`ListEffects` now gives an amended effect's claimed amount too.

**A crash between a refund and the new charge.** Nothing was unfounded any more, so a retry that paid only after `Unfounded` finished unpaid.
An SDK now journals a replacement before it has the old effect cancelled, which costs a replacement one more write. A retry's finish is UNMET
until it has asked for that slot again, or has cancelled the old token to say that it does without.

That covers `replace`. For a cancel that is followed by a plain call, see [J3](bugs/J3-cancelled-charge-is-never-made-again.md). And a step that is never retried stays
unfinished but unlisted. For that the server would have to list an effect that was cancelled for a replacement, has no committed successor,
and whose step has no live attempt.
