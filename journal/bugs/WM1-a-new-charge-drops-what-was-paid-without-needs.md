# WM1: a new charge drops what was paid without needs

Status: fixed.

A model tester left it as a lead, and the exhaustive check showed it in two steps. An `add` of 200 with no needs paid for a flight. A charge for the room alone then replaced that sale, and the flight was unpaid and unlisted.

**Cause.** A new charge was compared only with the bookings that the old sale had named.

**Fix.** It is also compared with those that [a part has paid for by its amount](../who-has-paid.md). It is listed if it leaves one out, unless its own fixed amount has room for that.

A second model tester got round the first version with a discount, with one surplus that passed for two bookings, and with an `add` that came before its flight. It also listed a charge that was split into exact ones. Those are mended.

**Test.** The first two scenarios in `payers.txt`, and the menu `fixed` of the exhaustive trips.
