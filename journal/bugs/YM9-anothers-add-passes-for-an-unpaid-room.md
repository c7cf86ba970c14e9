# YM9: another step's add passes for an unpaid room

Status: fixed.

A model tester found it. Bob's `add` was declined. Cy's, for her own 300, named all rooms and ended his listing.

**Cause.** Half of the price of all new rooms paid for all.

**Fix.** A step's own rooms come first. An `add` with no needs mends nothing if its step has a booking that it may be for.

**Test.** The scenarios in `shared_sales.txt`.
