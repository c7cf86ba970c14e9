# XU7: `reconcile` misleads about a claim in doubt

Status: fixed.

A model tester restored a claim in doubt whose retry had made the call anew. That line was refused with advice to say what it amends or replaces.

**Cause.** The refusal was worded for a holder that stands.

**Fix.** For one in doubt it first says to settle that as barred.

**Test.** `TestALineWhoseSlotIsInDoubtIsToldToBarThatClaim`.
