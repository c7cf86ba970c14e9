# W11: inherited effects lose their receipts

Status: fixed.

An independent tester (a model) found it in d979f05. Past 16 MiB, a Go or TypeScript retry inherited effects with no receipt, and no mark.

**Cause.** The answer to Begin was cut silently.

**Fix.** Every claim that an answer has no room for is marked `payloads_left_out`, and the SDKs show the mark. They fetch such an inherited effect by a provisional adoption, which returns it whole.

**Cost.** One more request for each effect past 16 MiB. The lists that are read with no request, `earlier` and `cancelled`, and a grant's needs, are only marked.

Test: the conformance scenario "a retry inherits its effects whole, though they do not fit in one answer", which failed with all four drivers.
