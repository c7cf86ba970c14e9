# K523: a retried yes is told that its charge is not done

Status: fixed.

A model tester found it. An approved replacement of a charge was paid, and the run failed. Each retry of the yes was refused it, and was UNMET.

**Cause.** An approved turn's view lacked what earlier tries had done on the same yes.

**Fix.** K502's fix adds them.

Tests: `test_a_retried_yes_is_handed_its_new_charge`.
