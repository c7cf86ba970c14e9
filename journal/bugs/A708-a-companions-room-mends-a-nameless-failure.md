# A708: a companion's room mends a nameless failure

Status: fixed.

A model tester found it on real nodes. A booking for Ann failed over a misnamed argument. Bob's room for the same nights made it good, and another proxy charged Ann for both of her stays.

**Cause.** The fix of K710 went by the dates alone.

**Fix.** Only an effect that the charge is for makes a nameless failure good. For a charge of all rooms, Bob's still cannot be told from the correction.

**Test.** `TestACallThatNamedNoGuestIsNotMadeGoodByACompanionsRoom` in test/mcp.
