# A602: a quote in an outage blocks its task

Status: fixed.

A model tester found it. An async tool at a lookup provider set its first price in an outage, and had sent nothing. Its claim waited for a person.

**Cause.** SP2's fix raised from the setter, as after a lost reply.

**Fix.** That of A601.

**Test.** `test_a_price_in_an_outage_costs_no_call_its_receipt`.
