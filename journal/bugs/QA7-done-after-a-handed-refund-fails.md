# QA7: a step is told "done" of a refund that has failed

Status: fixed.

An independent tester (a model) found it. A sale has refunds of 80 and 10. A second chat asks for the 80 by its key, is handed it, and finishes.
The 80 then fails at the bank. A redelivery of that chat was still told "done".

**Cause.** The step counted only on the sale's last part, the 10. The search for what a finished step has lost goes forward from there.

**Fix.** The step also remembers an earlier follow-up that it is handed, and is UNDONE while that has failed and is not made anew.

**Not chosen.** Counting on that part in the usual way. Any change to the sale since the step began would then undo the step, though it had been handed the sale as changed.

**Test.** The first two transcripts of `handed_parts.txt` in the ledger's scenarios.
