# FC7: Many pending effects have every new task shed

Status: fixed.

An independent review (a model) found it in d979f05. 100,000 pending effects filled nodes of 768 MiB, since their tasks stayed in memory. See
[followers-keep-bytes.md](../followers-keep-bytes.md) for the cure.

Run again with `go run ./bench/stalls -pin=false -cores 1 pending`, once, on four cores of a very busy host. All were made, the further ones took 1.6 s, and the peak was
492 MiB. The bystanders' p99 of 63 ms missed that case's limit of 50 there. It was 13 ms in the [release's run](../release-figures.md).

That case is its test.
