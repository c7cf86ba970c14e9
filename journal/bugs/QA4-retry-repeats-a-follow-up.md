# QA4: a retry sends a follow-up again, on the sale that replaced its own

Status: fixed.

An independent tester (a model) found it. A step captured a deposit, replaced the hold, and died. Its retry captured a second deposit from the new hold.

**Cause.** A key belongs to one sale. Plain amendments were already carried across a step's own replacement, and stated follow-ups now share that rule.
If the old part was another step's, the retry is DRIFT until it has kept the new sale. A follow-up whose sale the step went on to cancel is handed over too, where it was UNMET for ever.

Test: `replay.txt` among the ledger's scenarios.
