# recheck_sends_voided_charge

Status: fixed.

An independent tester (a model) found it in d979f05. The recheck of a void claim made its call.

A recheck could repeat the call. It now only searches.

Test: `TestTheRecheckOfAVoidClaimOnlySearches` in `internal/rigs/sim/settings_test.go`.
