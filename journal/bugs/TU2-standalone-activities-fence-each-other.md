# TU2: standalone activities fence each other

Status: fixed.

A tester (a model) saw it once. Two of Temporal's standalone activities named one step, and the second fenced the first where it should have waited.

**Cause.** They have no workflow id, so both passed for jobs of one workflow.

**Fix.** A standalone activity counts as a workflow of its own.

Test: `test_standalone_activities_take_turns`.
