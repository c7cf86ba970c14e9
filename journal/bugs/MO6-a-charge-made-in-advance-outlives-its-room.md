# MO6: a charge made in advance outlives its room

Status: fixed.

It was found by a test of charges with no needs. A step charged 300 and then booked the room. Another step cancelled the room, and nothing was listed.

**Cause.** A charge with no needs was taken to be for the bookings that stood before it.

**Fix.** If such a charge is its task's first effect, it is for the bookings of its own step. Taking every such charge that way was tried, and listed a hotel's charge when a later car was cancelled.

**Test.** `bare_charges.txt` among the ledger's scenarios.
