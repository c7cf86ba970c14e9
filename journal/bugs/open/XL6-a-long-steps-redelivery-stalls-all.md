# XL6: the redelivery of a very long step stalls other tasks

Status: open.

A model tester redelivered a finished step that had been handed 400,000 effects. Other tasks waited for up to 6 s.

**Cause.** Every effect that the step relies on is read, on the shard's loop.

**No fix has been tried.** Go by the change log since the step's finish.

**Test.** `test/finds/wide/redelivery_of_a_long_step_stalls_all.py`.
