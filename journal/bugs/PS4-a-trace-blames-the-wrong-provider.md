# PS4: a trace blames the wrong provider

Status: fixed.

A model tester found it. A refund waited 15 s for a ticket that was in doubt. The trace showed a slow refund at `payments`, and nothing of the ticket.

**Fix.** Each claim that a call waits for gets a child span, `intentledger.wait`. A request that waits at the ledger and then succeeds names no claim, so a traced call first asks without waiting. Only a call that must wait pays for that round trip.

Test: `test_a_wait_names_the_claim_in_its_way_and_that_claims_provider` in `sdk/python/tests/test_tracing.py`.
