# ZM1: a new charge with no needs leaves out a flight, unlisted

Status: open.

A model tester paid 300 for a room and added 200 for a flight. A charge of 300 with no `needs` then replaced that sale. So 300 was paid for 500, and nothing was listed. 0.9.0 does the same.

**Cause.** A charge with no needs is taken to be for all that stands, whatever its amount.

**No fix has been tried.** [WM1](../WM1-a-new-charge-drops-what-was-paid-without-needs.md)'s covers only a new charge that has needs.

**Test.** `test/finds/shared-sales/new_charge_still_drops_a_flight.py`, in its third story.
