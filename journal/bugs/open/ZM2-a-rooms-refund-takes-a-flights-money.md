# ZM2: giving a cancelled room back takes a flight's money too, unlisted

Status: open.

A model tester's sale of 500 paid for a room of 300, which it needed, and a flight of 200, which it did not name. The room was cancelled, and an `add` of -500 left the flight unpaid. Nothing was listed. 0.9.0 does the same.

**Cause.** A total that equals the price of the sale's needs always fits.

**No fix has been tried.** `mendByAmount` could count what `paidSilentlyBy` finds.

**Test.** `test/finds/shared-sales/flight_passes_for_a_tax.py`, in its first two stories.
