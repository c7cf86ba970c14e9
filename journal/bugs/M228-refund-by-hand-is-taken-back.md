# M228: a charge that is made anew takes back a refund by hand

Status: fixed.

Seed 329 of `TestSalesAgreeWithTheBank` found it while that test was being written. Support refunded 7. A step cancelled the charge and charged anew, and no earlier refund came off. Nothing was listed.

**Cause.** A part that is recorded from an event stands alone, and a cancel of such a part was taken for one that stands alone too, which forgets the sale's refunds.

**Fix.** That guess is not made for a sale with refunds, or for a part from an event.

**Test.** `internal/server/ledger/testdata/scenarios/outlived_refunds.txt`, and `TestSalesAgreeWithTheBank`.
