# XC3: a token is handed out after its lease has gone

Status: fixed.

A model tester found it. On a slow link the answer to a token's read came 9 s after a takeover. The retry had booked by then, so two rooms stood, in all three SDKs.

**Cause.** The SDKs looked at the lease after a Claim and after a tool's start, but not after the Mark of a read.

**Fix.** A grant says whether its provider has a late-call bound. If so, the SDKs look at the lease after that Mark, and decline. Go does the same after the Mark of a price, with `SendsToken`. With no bound, a late token is still handed out: its check completes or bars the call. The manual now counts the lease among the bound's terms.

**Test.** `TestAFaultAtEveryPoint`, at `lookup with needs_token`.
