# CI12: the fleet waits for a claim that needs a person

Status: fixed.

A developer (a model) met it while measuring what the fixes cost. Two of three runs of the headline fleet ended with one and three unfinished steps, where 0.7.0 had none.

**Cause.** Since PY4, a tool that dies between its start and its read leaves a claim that no miss voids. Half of `wayfarer`'s attempts make those two writes.
Its retry parked only at a provider with no bound, so here it asked until the run ended. Any run that kills whole workers could fail so, those of CI included.

**Fix.** The ledger did as the manual says, so the rig changed. A step also parks if the ledger shows `token_unread`, its worker sent `started`, and no read was answered. It is delivered again once any of those ends.
The audit still counts each other step that is left.

**Rejected.** `SendsToken` in every attempt would pass too, and leave the SDK's default untested.

Test: `TestAToolThatIsKilledBeforeItsReadParksItsStep` in `cmd/wayfarer`. Its workload left 49 steps unfinished without the fix.
