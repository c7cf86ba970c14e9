# YM7: `on_loss` refunds another guest's room

Status: fixed.

A model tester found it. It came with the fix of XM1. Bob cancelled, and the ledger refunded Ann's capture.

**Cause.** The order applied to all of the sale's needs.

**Fix.** A hold's first capture has only its own needs, and a part that pays for other bookings than its sale drops the order.

**Test.** The scenarios in `shared_sales.txt`.
