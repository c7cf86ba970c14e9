# journal/bugs/C516: CheckTurn lists a live step as dead

Status: fixed.

A model tester found it on real nodes. A turn that was only checked was UNDONE, and a sound room was listed.

**Cause.** C317's fix left turns out, since `OpenTurn` shares their code.

**Fix.** `CheckTurn` itself only words its objections.

**Test.** `TestATurnThatIsOnlyCheckedLeavesNoTrace`.
