# K502: a yes pays for a room that a redelivery booked

Status: fixed.

A model tester found it. A step asked about a trip of 200. A second delivery added a room of 900, and the yes paid 1,100.

**Cause.** A413's fix took no booking of the step for news.

**Fix.** Only the work of earlier tries on the same yes is no news. An approved turn's view now has those tries.

Tests: `approved_terms.txt` among the ledger's scenarios.
