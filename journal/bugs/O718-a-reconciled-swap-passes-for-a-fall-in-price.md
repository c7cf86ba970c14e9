# O718: a reconciled swap passes for a fall in price

Status: fixed. It was new since 0.7.0.

A model tester found it. A captured hold has a goodwill refund. After the backup its rest is released, and its room is swapped for a dearer one. The retry cancelled that payment and held anew, and its capture was CONFLICT for ever. Nothing was paid or listed.

**Cause.** A charge that is kept after a fall in price may have been settled by an earlier refund. A sale that has gone forgets when it was last kept, and its last part stood in for that. Here that was the release, recorded after the hotel's statement.

**Fix.** The last part that was not unfounded at its commit stands in. The first fix spared only recorded parts, but a step's own refund during a change had the same effect, with no restore.

**Tests.** `goodwill_in_a_change.txt` among the ledger's scenarios, `TestAnImportedReleaseDoesNotShowThatItsChargeWasKept` and `test/finds/operator/reconciled_swap_passes_for_a_fall_in_price.py`.
