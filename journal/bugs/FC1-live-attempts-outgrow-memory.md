# FC1: Live attempts that go on deciding outgrow `--memory`

Status: fixed.

An independent review (a model) found it in d979f05. 40,000 attempts took nodes of 768 MiB to 1,453. `Decide` was never held back, and each live task kept 128 KiB of
history. While memory is short, decisions are now slowed and a task keeps less; see [task-memory.md](../task-memory.md).

Run again with `go run ./bench/stalls -pin=false -cores 1 growth`, once, on four cores of a very busy host. The peak was 661 MiB after 292,092 decisions.

Test: `TestALongAttemptKeepsLittleHistoryWhileMemoryIsShort`. The cost is that `Decide` can be shed.
