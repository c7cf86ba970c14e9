# N3: rebooted leader waits for a removed node

Status: fixed.

An independent tester (a model) found it in d979f05. A rebooted leader can wait for ever for a node that was removed.

**Cause.** A membership entry that was never committed still counted, since its index was above that of the newest committed one.

**Fix.** An entry is also dropped if a committed one has a later plan, or has settled the same plan.

**Test.** `TestAConfigThatWasNeverCommittedNeedsNoWordFromItsVoters`.
