# K604: a proxy adds to a charge beside a failed night

Status: fixed.

A model tester found it. The hotel's proxy had a further night declined, and the bank's still added its 100 to the charge.

**Cause.** Only a charge, a hold or a capture looked for other proxies' failures.

**Fix.** So does any call that raises a payment. It is taken to be for what its sale needs, or else for every booking.

Test: `TestAnAdditionToAChargeKnowsOfAnotherProxysFailedBooking` in test/mcp.
