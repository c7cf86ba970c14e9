# K140: a charge overtakes a refused booking, if a repeat beside them needs the charge

Status: fixed.

A tester (a model) found it while trying to break the fix of [E84](E84-charge-overtakes-a-guarded-change.md), which caused it. A retry's hotel was refused, and 900 was still charged for the room of 300, in all three SDKs.

**Cause.** The repeat waited for the charge, and the hotel for the repeat. The circle was broken by letting the charge go first.

**Fix.** The hotel does not wait for such a repeat, unless they have one kind.

**Test.** "nor does it if a repeat beside them waits for the charge" in `at_odds.txt`, which failed in all four drivers.
