# YU2: a clear success is dropped in a long outage

Status: open.

A model tester took the majority away for 40 s while an API with no check answered 201. The ticket then waited for a person. Nothing is made twice.

**Cause.** A client sends a Fail until it is heard, but gives a Commit up after its wait.

**No fix has been tried.** Send a Commit in the same way, since the ledger takes it late.

**Test.** `test/finds/gateway/clear_success_is_dropped_in_an_outage.py`.
