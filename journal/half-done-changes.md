# Retries of a change that is half done

Two traps were only described in the manuals. Both are now closed in the SDKs, with `test/conformance/scenarios/half_done.txt` as the test.

**A step that books and then amends.** Its retry asked for the booking again, and the ledger compared that with the amendment. It was told
`differs`, or with `replace` would have cancelled a good booking. A retry that inherits an amendment now reads the task's log once, and is handed
the effect that the same call made. The amendment stays owed, so a retry that does not repeat it is refused as DRIFT.

The log has an effect's actual amount, and not the claimed one. If a call claimed one amount other than 0 and was charged another, its retry is
not recognised, and gets the old answer. The server has both amounts: it could answer a Claim that equals an AMENDED claim of the same step
with that claim, for every client.

**A crash between a refund and the new charge.** Nothing was unfounded any more, so a retry that paid only after `Unfounded` finished unpaid.
An SDK now journals a replacement before it has the old effect cancelled, which costs a replacement one more write. A retry's finish is UNMET
until it has asked for that slot again, or has cancelled the old token to say that it does without.

That covers `replace`, but not a cancel followed by a plain call, whose purpose nobody was told. And a step that is never retried stays
unfinished but unlisted. For that the server would have to list an effect that was cancelled for a replacement, has no committed successor,
and whose step has no live attempt.
