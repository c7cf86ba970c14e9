# R511: a retry cannot respell the number of its flight

Status: fixed.

A model tester found it on real nodes. It wrote BA117 as ba117, and was DIFFERS for ever.

**Cause.** KU11's fix took every such subject for an id in which case matters.

**Fix.** That holds only for refunds.

**Test.** `spelled_ids.txt` among the ledger's scenarios.
