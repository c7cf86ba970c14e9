# A407: a question that was lost keeps a retry with another choice from finishing

Status: fixed.

A model tester found it. An agent asks about a flight, and its conversation is lost. Each retry takes the train, and is UNMET for the flight. Nothing is listed. turns.md now states the rule, and only a flight or `allow_undone` gets past it. That breaks K81, K90. 0.7.0 does not have it.

**Cause.** `stillAsked` in `ledger/approval.go` waits for a run to come back to the question, which nobody has.

**Fix.** A question holds the Finish back only while the step has claimed nothing since.

Test: `test/finds/new-approvals/lost_question_blocks_its_step.py`.
