# H11: a late pending answer overrules a final amount

Status: fixed.

An independent tester (a model) found it. A webhook confirmed the claimed 300, and then the call's own pending answer brought a provisional 350. The ledger recorded 350 as final.

The ledger took a final amount that equalled the claimed one for a missing one. The fix and the test are those of [W6](W6-bare-confirmation-drops-amount-and-receipt.md).
