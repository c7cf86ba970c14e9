# R1: changes that follow a recovery are acknowledged and ignored

Status: fixed.

An independent tester (a model) recovered with `--restored`, and also with `vouch`. A key that was revoked afterwards still wrote, and a longer bound had no effect.

**Cause.** The directory issued its versions again, and nodes drop every version up to that of their copy. A partition's logged settings had the same fault.

**Fix.** That of [V1](V1-directory-reissues-plan-numbers.md). Changes from before the recovery are kept too, if any node has them. Logged settings name their generation.

**Tests.** `TestChangesFromBeforeAndAfterARecoveryAllHold`, `TestACopyThatTurnsUpAfterARecoveryIsMerged`, `TestSettingsFromAfterARecoveryOverruleAHigherVersionFromBefore`.

**Cost.** A merge keeps the stricter settings, so it can undo a weakening.
