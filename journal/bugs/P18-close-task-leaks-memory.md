# P18: close task leaks memory

Status: fixed.

An independent tester (a model) found it in d979f05. Each `close_task` of a Python worker kept memory.

**Cause.** The SDK's HTTP/2 client never dropped a stream's queue.

**Fix.** 4eab22e replaced it with an HTTP/1.1 client, which keeps nothing for a call.

Test: `test_closing_tasks_keeps_no_memory`. With the SDK of d979f05 it fails: 1,000 calls keep 6,000 objects.
