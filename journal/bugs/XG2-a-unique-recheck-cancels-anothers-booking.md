# XG2: a `unique` recheck cancels another task's booking

Status: fixed.

A model tester had one job's call fail with a 500 and be voided. Another job then booked that time, and a second later the gateway deleted its visit as the first job's stray.

**Cause.** A recheck took any record with the value for a late effect of the void claim.

**Fix.** A record that differs from the request is a miss. Any other is kept and listed, unless it shows the call's token.

**Test.** `TestARecheckByAUniqueFieldCancelsNothing`.
