# P23: tools with one name pass for each other

Status: open.

It is what the fix of [P5](P5-another-tool-is-handed-the-first-ones-effect.md) leaves, as its author (a model) saw. Two tools with equal arguments, slot, provider and amount
still count as one call if they have one name, as a factory's closures do, or none, or if the effect is from before level 3.

**Cause.** The name is all that tells tools apart. No stored effect from before level 3 has one, so that part cannot be mended.

**Not tried.** A closure's plain values could be hashed into the name. But one that holds a setting or a run's id would then make every retry differ.

Test: `test/known/run.py P23`.
