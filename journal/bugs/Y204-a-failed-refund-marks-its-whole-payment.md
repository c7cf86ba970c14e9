# Y204: a failed refund marks its whole payment

Status: open. No fix has been tried.

A model tester found it. Report a refund of 8,000 as ended. The standing payment of 30,000 is badged "ended". Settle a FOUND refund of 7,000 as undone, and a payment of 23,000 appears under "Cancelled or ended".

**What is right.** Only the refund shows as failed or undone.

It has no test yet.
