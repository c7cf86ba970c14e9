# YM6: a right refund of a shared hold does not let its step finish

Status: fixed.

A model tester found it. It came with the fix of XM1. Guests were refunded just what had been captured for them, and Finish was UNFOUNDED.

**Cause.** A refund with no needs had to bring the sale to the exact price.

**Fix.** On a shared sale, the fall in price fits, and so does what the parts for the lost booking had paid.

**Test.** The scenarios in `shared_sales.txt`.
