# ../../../journal/bugs/K522: a card check before a change bars the retry

Status: fixed.

A model tester found it on real nodes. A step booked, held, released, swapped its room and failed. Its retry was STALE at the hold, and later ones DIFFERS.

**Cause.** The book had forgotten the hold, so asking for it again looked like another way.

**Fix.** The book remembers that slot, and lets a call with no needs fill it.

**Test.** `second_choices.txt` in `test/conformance/scenarios`.
