# J33: Going back to the first release loses what was written since the upgrade

Status: fixed.

The manual admits this, and a model that read it listed it.

**Cause.** The manual had a way back that ran the first release's program on copies from before the upgrade. That program has no hold.

**Fix.** The manual no longer offers it. The copies are started on today's program with `--restored`, which migrates and holds them.

Test: `TestReleasedCopiesFromBeforeTheUpgradeAreHeld`, with the first release's real program.
