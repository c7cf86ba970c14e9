# VB5: an ACCOUNTED event shows its claim as at its commit

Status: fixed.

A model reviewer found it by reading. `review.proto` says that an event shows its claim as it was afterwards.

**Cause.** The fact does not hold its claim's status. A RELATED event had the same mistake, and showed its claim as at its grant.

**Fix.** If the claim has moved since, the page searches back for its last move before the event. That reads each fact once a page at most.

**Test.** `TestAnAccountedEventShowsItsClaimAsItWasThen`, and `checkHistory` in the property test.
