# K329: charge goes beside a pause (Temporal)

Status: fixed. Found by a model tester.

An async activity gathers a change to a room of 900 and its charge. The change's guard raises `Pause`, and 900 is paid for the old room of 300. That hit 4 to 11 of 200 trips at a fencing provider, and none of 20 at an idempotent one.

**Cause.** `_guarding` in `_protect.py` gives up the guard's place as the pause leaves it. The charge that waited then races the release in `temporal.py`.

**Script.** `test/finds/clients/temporal_charge_goes_beside_a_pause.py`

**Fix.** A call raises the pause of a guard that would change what it needs.

**Test.** `test_a_charge_pauses_with_the_change_that_it_waited_for` in `sdk/python/tests/test_slips.py`.
