# O509: a reconciled addition is made again on a later room

Status: fixed.

A model tester found it on real nodes. Its step's redelivery was granted.

**Cause.** An imported follow-up got a step of its own, so the real one had made nothing.

**Fix.** It goes to the step that its line names, unless that is live or finished.

**Test.** `late_parts.txt` among the ledger's scenarios.
