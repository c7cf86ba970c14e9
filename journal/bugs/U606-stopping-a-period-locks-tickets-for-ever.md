# U606: stopping a period locks tickets for ever

Status: fixed.

A model tester found it on real nodes. `retention set none` erased a closed task that a stated unit had kept. Nothing could free its tickets.

**Cause.** The command replaced all stated units with those on its line. A new period did the same.

**Fix.** It keeps the units that it does not name, and shows them even with no period. `--span KIND=unspecified` withdraws one. The API still takes the whole setting.

**Test.** `TestAStatedUnitLastsUntilItIsWithdrawn` and `test/finds/new-limits/retention_none_locks_seats_for_ever.py`.
