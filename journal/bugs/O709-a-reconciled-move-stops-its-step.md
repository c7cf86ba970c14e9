# O709: a reconciled move stops its step

Status: fixed.

A model tester found it on real nodes. A step moved a stay to other dates, with `replaces`. After `reconcile --apply`, every retry was CONFLICT with its own imported room.

**Cause.** No statement says what a call replaced, and a change was taken only for the repeat of a change.

**Fix.** From level 6, it repeats its step's imported effect if the effect that it names has gone, and nothing else has followed that.
If the old stay still stands (`--half`), the retry is refused and the task is listed. Handing out the new room would leave both standing in silence. Give the line `replaces`, or cancel the old stay.

**Test.** `TestAnImportedMoveIsRepeatedOnlyOnceTheOldStayHasGone` and `test/finds/operator/reconciled_move_to_other_dates_stops_its_step.py`.
