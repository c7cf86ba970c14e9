# Y209: search shows a cancelled booking as amended

Status: open. No fix has been tried.

A model tester found it. Book, add a night, cancel the trip, and search for the booking. It shows as AMENDED.

**What is right.** It shows as cancelled.

It has no test yet.
