# FC4: Readers of a huge task keep other tasks from loading

Status: fixed.

An independent review (a model) found it in d979f05. With four readers of a task of 200,000 effects, no new task started in its partition. New tasks no longer wait behind
big loads; see [followers-keep-bytes.md](../followers-keep-bytes.md).

Run again with `go run ./bench/stalls -pin=false -cores 1 huge-readers`, once, on four cores of a very busy host. No bystander waited over 142 ms, and no leader changed.
The bystanders' p99 of 86 ms missed that case's limit of 50 there. It was 8 ms in the [release's run](../release-figures.md).

Test: `TestANewTaskDoesNotWaitBehindBigLoads`.
