# A711: an update revives an old yes

Status: fixed.

A model tester found it on real nodes. After a room's unnamed yes, a run with only an update and then one with `None` booked the flight.

**Cause.** LangGraph hides the old answer from a run with an update, whose pause then forgot that there was one.

**Fix.** A pause keeps what the one before it knew.

**Test.** `test_an_update_between_two_runs_revives_no_old_yes`.
