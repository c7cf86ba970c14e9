# C313: a charge with no needs hides behind 32 others

Status: fixed.

A model tester found it on real nodes. Its room went, and it was not listed.

**Cause.** The search stopped after 32 charges, and later after 1,000, even if all of them stated their needs.

**Fix.** It passes any number of those in the index, without reading them. One change lists up to 1,000 charges.

**Test.** `TestAChargeWithNoNeedsIsFoundBehindManyOthers`.
