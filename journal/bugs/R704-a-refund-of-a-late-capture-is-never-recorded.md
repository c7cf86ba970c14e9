# R704: a refund of a late capture is never recorded

Status: fixed.

A model tester found it on real nodes. Support refunded 200 of a late capture of 300. The event was UNRESOLVED for ever, and the ledger had 350 paid for 150.

**Cause.** An event was judged by totals that leave late parts out.

**Fix.** It is judged with them, as a claim is.

**Test.** `late_parts.txt` among the ledger's scenarios.
