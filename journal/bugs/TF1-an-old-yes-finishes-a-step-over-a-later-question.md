# TF1: an old yes finishes a step over a later question

Status: fixed.

A model tester found it. A booking is approved, and then its payment pauses. The first yes comes again, the model makes no call, and the step finishes. The second yes is then told done, with nothing paid or listed.

**Fix.** The ledger held only a fresh run to the step's last question. From level 7 on it also holds a run that resumes an older one. [RX1](RX1-a-dead-yes-frees-its-question.md) was left.

**Test.** `test_converse.py` and `converse.test.ts`, as far as each SDK had it. It was seen to fail first.
