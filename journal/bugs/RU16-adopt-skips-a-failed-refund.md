# RU16: a retry can never finish after its refund has failed

Status: fixed.

Seed 9000160387 of the simulator found it. A step's refund failed, and another refund of that sale followed. The retry's Finish was DRIFT, and stayed so after it had adopted the sale.

**Cause.** An adoption accounted only for the parts that await a repeat, and a failed one awaits none.

Test: `rare.txt` among the ledger's scenarios.
