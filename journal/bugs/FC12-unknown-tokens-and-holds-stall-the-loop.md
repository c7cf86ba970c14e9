# FC12: Reports of unknown tokens, and a hold, stall the loop

Status: fixed.

An independent review (a model) found it in d979f05. It was read, and not run. A `Report` of an unknown token scanned the store on the loop, and a hold fenced every task
in one pass. The search now runs beside the loop, and a hold fences 256 attempts at a time; see [many-changes.md](../many-changes.md).

Run again with `go run ./bench/stalls -pin=false -cores 1 unknown-tokens`, once, on four cores of a very busy host. No leader changed, and no bystander waited over 115
ms. The bystanders' p99 of 79 ms missed that case's limit of 50 there. It was 8 ms in the [release's run](../release-figures.md).

Tests: `TestAReportWithOnlyATokenHasItsTaskLoadedBesideTheLoop` and `TestAHoldFencesAFewAttemptsAtATimeAndNoneActsMeanwhile`.
