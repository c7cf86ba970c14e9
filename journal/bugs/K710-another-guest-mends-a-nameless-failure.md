# K710: another guest's room mends a nameless failure

Status: fixed.

A model tester found it on real nodes. A booking for Ann failed over a misnamed argument. Bob's room for other nights made it good, and another proxy charged Ann for both of her stays.

**Cause.** A call with no readable subject was noted by its kind alone, and since A604 any effect of that kind made it good.

**Fix.** It is noted with its dates, and only those nights make it good. A call that has neither is still made good by any effect of its kind.

**Test.** `TestACallThatNamedNoGuestIsNotMadeGoodByOtherNights` in test/mcp.
