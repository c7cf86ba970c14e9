# E70: a priced charge is stale beside a change

Status: fixed.

A tester (a model) found it while trying to break the fix of [E38](E38-changed-charge-overtakes-a-refused-booking.md), which caused it before any release. Python priced a charge from the old room, waited for the room's change, and was refused as Stale.

A call is now priced when its turn has come.

Test: `test_a_charge_is_priced_after_the_change_that_it_waits_for`.
