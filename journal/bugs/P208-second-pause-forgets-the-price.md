# P208: a second pause forgets the approved price

Status: fixed.

A model tester found it. A graph paused twice at one checkpoint, and a yes to 300 then booked at 900.

**Cause.** The second question kept the first one's view, but not its terms.

**Fix.** A call that still waits keeps both, and a rejection is kept too.

**Test.** `approved_terms.txt` among the ledger's scenarios.
