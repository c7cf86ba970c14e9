# KU9: catching a decline finishes the step for good

Status: fixed.

A reviewer (a model) found it in 0.6.0. Plain code that caught `NotPerformed` and returned stored its apology as the step's result, and no retry ran.

**Fix.** `allow_undone` is off by default. The finish is Unmet while a failed call's slot is empty. A caller that a Differs or a Conflict has shown what stands is taken to keep that.
A step that may end without its call says `allow_undone=True`. No program of the outside testers' 106 needed that, and three of the SDK's own tests did.

**What the fix broke.** A retry tried a full hotel in place of the room that stood, and was then handed that room, its own second choice. Its finish was Unmet for ever.
Plain code that is handed its own step's replacement now counts as keeping it.

Tests: `sdk/python/tests/test_caught_failures.py`.
