# WM2: an add pays again for what a total had

Status: fixed.

The exhaustive check found these once it had totals with no needs, taxes, falls in price, and steps that only pay. Each ended with wrong money and nothing listed.

- Bob's room is in a new total that has no needs, and his step then adds its price.
- A new total has Cy's room of 120. A later step is handed that room, and adds 132 with its tax.
- A retry adds a fall of 100 that a new total has in it already.

**Cause.** [YM22](YM22-an-add-pays-again-after-its-charge-is-replaced.md)'s rules each knew one story.

**Fix.** [One rule](../who-has-paid.md) compares an `add` with what is still due for its step's bookings.

**Test.** The last two scenarios in `payers.txt`, and the menu `fixed` of the exhaustive trips.
