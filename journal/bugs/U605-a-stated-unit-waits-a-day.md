# U605: a stated unit waits a day

Status: fixed.

A model tester found it on real nodes. A closed task was kept by its slot. Stating the kind's unit did not erase it for a day. It came with the fix of Z208.

**Cause.** The sweep had put the task off, and only a change of the task ended that.

**Fix.** A sweep forgets what it has put off when any namespace's retention changes.

**Test.** `TestAUnitThatIsStatedAfterTheCloseLetsATaskGo` and `test/finds/new-limits/stated_unit_waits_a_day.py`.
