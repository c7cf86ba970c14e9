# FC8: Running attempts wait long on a full node of 256 MiB

Status: open.

An independent review (a model) found it in d979f05. A quarter of the claims still waited after 15 s, and a turn could take 150 s to come.

It is narrowed; see [encoded-calls.md](../encoded-calls.md). In `go run ./bench/stalls full` on a very busy host, all 59,770 attempts finished, within the memory. But
they took 38.5 s, where that case allows 15, and the [release's run](../release-figures.md) took 32. A node would have to stop taking attempts sooner.

That case shows it, and is too heavy for `test/known`.
