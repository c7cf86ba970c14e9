# I70: a restart during a sole voter's wait skips the wait

Status: fixed.

A tester (a model) left it as a lead, and a developer (a model) staged it in the simulator. With one replica, an older copy was started with `--restored`, and restarted without the flag while it waited for the newer copy.
It led at once, and answered without what only the newer copy had. The partition was held.

**Cause.** The wait of [I41](I41-two-sole-voters-serve-after-a-recovery.md) went by the flag, which is not stored.

**Fix.** The hold that a restored replica owes is stored. A node that opens a sole voter with such a debt goes on as a restored one.

**Cost.** Such a restart can take up to 15 s more. With three or five replicas it changes nothing: every voter's word is needed anyway.

**Test.** `TestASoleVoterThatRestartsAmidARecoveryStillWaits` failed without the fix.
