# QA5: a capture ignores its hold's needs

Status: fixed.

An independent tester (a model) found it. A hold needs a room of 300, and its capture names no needs. An approval from before the room became one of 100
still captured 300. A step also captured for a room that the hotel had ended.

**Cause.** A follow-up was given its sale's needs only once it was granted. It was judged by those that it named.

**Fix.** A capture that names none is judged by its hold's, and is STALE too if the hold has been replaced since its view.
Releases and refunds are not, since they are how a caller deals with a booking that has gone.

**Test.** `capture_needs.txt` in the ledger's scenarios.
