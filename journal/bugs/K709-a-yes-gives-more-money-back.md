# K709: a yes gives more money back

Status: fixed.

A model tester found it on real nodes. A yes to an `add` of −20, or to a flight of 300, covered a guarded `add` of −9,000.

**Cause.** Amounts were compared with their signs, so that call counted as cheaper.

**Fix.** They are compared by size, and a fallback must have the sign of the approved call.

**Test.** `TestAYesGivesNoMoreMoneyBack`.
