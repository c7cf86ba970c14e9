# Y204: a failed refund marks its whole payment

Status: fixed.

A model tester found it. Report a refund of 8,000 as ended. The standing payment of 30,000 is badged "ended". Settle a FOUND refund of 7,000 as undone, and a payment of 23,000 appears under "Cancelled or ended".

**What is right.** Only the refund shows as failed or undone.

**Cause.** A sale's last part stood for the sale, with its own marks.

**Fix.** The mark names the call: "refund failed". A follow-up that was undone before it joined its sale has a section of its own. `task standing` had both mistakes too.

**Test.** `test/console/figures.test.js`, in a browser. Also `TestAFailedRefundDoesNotShowItsPaymentAsEnded`.
