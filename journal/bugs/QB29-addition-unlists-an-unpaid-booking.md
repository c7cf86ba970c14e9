# QB29: an addition takes a narrower charge off the list while its dropped booking is unpaid

Status: fixed.

An independent tester (a model) found it. A charge for a room and a flight was replaced by one for the room, and was listed ([RU13](RU13-narrower-charge-leaves-a-booking-unpaid.md)).
The room became dearer, and an `add` for it ended the listing: 650 was booked and 450 paid.

**Cause.** Only a new sale looked for bookings that it had dropped. A follow-up or a rebase began with a new basis, which forgot the flight.

**Fix.** Both go on watching what the old basis did, until the charge needs the flight or its total is exactly the price of all.

Test: `basis.txt` among the ledger's scenarios.
