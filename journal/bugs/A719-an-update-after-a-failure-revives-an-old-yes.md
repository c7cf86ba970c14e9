# A719: an update after a failure revives an old yes

Status: open.

A model tester found it on real nodes. A room got an unnamed yes, and its node failed. A run with only an update asked about the flight, and one with `None` booked it.

**Cause.** LangGraph hides the old answer from a run with an update, so no pause has noted it.

**Attempt.** A711 covers this only after an earlier pause. `_start_and_note` could also read the pending writes before the loop starts. That came too late to be tested.

**Test.** `test/finds/new-approvals/update_after_a_failure_revives_an_old_yes.py` shows it.
