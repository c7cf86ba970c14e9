# RX1: a run that dies with its yes lets another finish without the call

Status: fixed.

A payment pauses. Its yes comes, and that run dies before it pays. A fresh run, or one with an older yes, makes no call and finishes. The retry of the yes is told done, with nothing paid or listed.

**Cause.** A question stopped holding other runs once any run had come back to it, whatever that run did. And the room of a question passed for a choice in place of that question's payment.

**Fix.** From level 7 on, a call holds them until it is made, rejected or declined, its turn is refused, or the step makes something else in its place. A call that was itself asked about takes no other's place.
At first that held only within one question, and a model tester had an older yes pay Ann in the place of Bob (TG13).

Holding them until the call is made was rejected. After a decline or a refusal the model has told its user, whose next message could then never finish the step.

**Test.** `testdata/scenarios/later_question.txt`, in `internal/server/ledger`. Without the fix, each Finish that it shows as UNMET passes or comes too late.
