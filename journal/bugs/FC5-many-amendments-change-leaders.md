# FC5: Many amendments in one task change leaders

Status: fixed.

An independent review (a model) found it in d979f05. 100 amendments of each of 50 effects took 26 s and brought 20 elections, since each read its whole chain again. Those
claims are now cached; see [many-changes.md](../many-changes.md).

Run again with `go run ./bench/stalls -pin=false -cores 1 amendments`, once, on four cores of a very busy host. It took 9.3 s with no election, and no bystander waited
over 121 ms. The bystanders' p99 of 87 ms missed that case's limit of 50 there. It was 22 ms in the [release's run](../release-figures.md).

Test: `TestAnAmendmentDoesNotReadItsWholeChainAgain`.
