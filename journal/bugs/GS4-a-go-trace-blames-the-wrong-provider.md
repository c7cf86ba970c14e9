# GS4: a Go trace blames the wrong provider for a wait

Status: fixed.

A charge waited for the check of a hotel's call. Its one span named the bank, and nothing named the hotel.

**Fix.** Each claim that a request waits for has a child span, `intentledger.wait`, with that claim's token, kind, provider and step. A traced request first asks without waiting, since an answer that comes after a wait names nobody.

**Test.** `TestAWaitNamesTheClaimThatItIsFor` in client.
