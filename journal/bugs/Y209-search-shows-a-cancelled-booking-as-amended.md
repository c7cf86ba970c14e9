# Y209: search shows a cancelled booking as amended

Status: fixed.

A model tester found it. Book, add a night, cancel the trip, and search for the booking. It shows as AMENDED.

**What is right.** It shows as cancelled.

**Cause.** Only a sale's last part stores its cancellation.

**Fix.** `SearchClaims` gives the earlier parts that state too, apart from refunds and releases.

**Test.** `test/console/figures.test.js`, in a browser.
