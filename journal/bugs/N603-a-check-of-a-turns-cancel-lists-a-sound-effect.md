# N603: a check of a turn's cancel lists a sound effect

Status: fixed.

The model of the rules found it. It is what the fix of C516 left.

**Cause.** That fix went by the claim's request, and a cancel has none.

**Fix.** No `CheckTurn` records an objection.

**Test.** `test/model`, seeds 684 and 2043.
