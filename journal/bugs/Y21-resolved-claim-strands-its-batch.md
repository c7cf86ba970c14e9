# Y21: a claim that a webhook resolves strands its batch

Status: fixed.

A tester (a model) found it while trying to break the fix of [N4](N4-unrecorded-findings-stop-all-checks.md), which caused it. The batch's other checks went to a second worker, past `max_checks`, with no fault.

A partition with nothing left to offer starts afresh, and that marked its chores as stranded. Only a partition's silence does so now.

Test: `TestAClaimThatIsResolvedOtherwiseStrandsNoBatch` in `internal/server/chores`.
