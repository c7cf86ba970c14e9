# Q2: the retry of a priced charge replaces it and refunds again

Status: fixed.

An independent tester, a model, found it. A step paid with a request that holds the amount, refunded 50 and was killed. The retry was shown that refund, asked for 250, and so differed.

A dry run now leaves out the refunds that the retry has yet to repeat, while the charge has the needs that it was made for. My first thought was to leave
them out always. But an agent that is told of its refund, and does not repeat it, would then take it back with a change of hotel. So a charge that must be replaced
is priced less every refund, and the refund is then a repeat: see [Q3](Q3-refund-of-a-replaced-charge-is-repeated.md). A retry may still replace
the charge at the full price, as with another card. The ledger sees that from the amount, and the refund is then a new call.

`internal/server/ledger/testdata/scenarios/refunds.txt` shows it, and failed before the fix.

One limit is left, in 2 of 300 generated crashes. A step reprices one charge twice, with the amount in the request. Its retry prices the first of those
on the later needs, and is DRIFT until it keeps the charge. No money is wrong.
