# FE2: one cut link stops checks

Status: fixed.

An independent tester (a model) found it in d979f05. With one link cut, claims stayed unchecked.

Nothing went round the cut. Another replica now relays.

Test: `TestAClaimIsCheckedAcrossACutLink` in `internal/rigs/sim/relay_test.go`.
