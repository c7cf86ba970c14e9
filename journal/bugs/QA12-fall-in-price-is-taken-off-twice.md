# QA12: a refund that passes on a fall in price is taken off twice

Status: fixed.

An independent tester (a model) found it. A hotel refunded 100, and the step refunded the card as much. The next charge, for bookings of 450, was granted 350, and was not listed.

**Cause.** A stated refund stays refunded, and a change of price is an `add`. The ledger cannot know that this caller meant the second, and to count it so would forget its key. So the next charge, or capture, is refused until it sets `net`. The first fix only listed it, and missed a hold of exactly the price.

A refund that equals the fall could be taken for it. But a goodwill refund of 100 beside a fall of 100 would then be taken back, unlisted.

Test: `carried_refunds.txt` among the ledger's scenarios.
