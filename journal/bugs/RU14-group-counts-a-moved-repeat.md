# RU14: a retry's group is refused as OVER_BUDGET

Status: fixed.

Seed 8536447 of test/model found it. A step had booked a room and moved its dates. Its retry repeated the booking in a group, and a new claim beside it did not fit the budget.

**Cause.** The group counted each claim whose slot nothing fills. A repeat reserves nothing, wherever its effect now is.

Test: `rare.txt` among the ledger's scenarios.
