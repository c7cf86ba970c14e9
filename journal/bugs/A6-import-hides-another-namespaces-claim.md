# A6: an import hides another namespace's claim

Status: fixed.

An independent tester (a model) imported a claim in doubt in the wrong namespace, and it left its own namespace's `claims` and metrics. This is
[L10](L10-import-unlists-claim-of-other-namespace.md), which has the cause, the fix and the tests.
