# CI18: a judge takes a flight for one day for one with no span

Status: fixed.

Seed 10121 failed once other changes had moved its timing. A step replaced a flight with no span by one for day 63, and rolled that back. Another step then booked day 1, and the ledger went on listing the loss, as the manual says.

**Cause.** The judge asked whether the later flights had each day of the first. That has no days to go through, so any flight did.

**Fix.** Only a booking with no span brings back one with none.

**Test.** That seed, which CI runs.
