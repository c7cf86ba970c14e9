# FC6: A costly task passes for a slow node

Status: fixed.

An independent review (a model) found it in d979f05. Claims that each needed 1,000 effects brought 31 elections in 20 s. Such claims are now cheaper, and the balancer no
longer blames the node; see [many-changes.md](../many-changes.md).

Run again with `go run ./bench/stalls -pin=false -cores 1 needs`, once, on four cores of a very busy host. No leader changed, and no bystander waited over 90 ms. The
bystanders' p99 of 60 ms missed that case's limit of 50 there. It was 9 ms in the [release's run](../release-figures.md).

Test: `TestACostlyTaskDoesNotPassForASlowNode`.
