# Y6: two folders that are put back with their witnesses bring no hold

Status: open.

A tester (a model) found it while trying to break the fixes of 0.3.0. Two nodes' folders were put back together with `/dev/shm`, and 10 of 10 committed slots were granted again.

A copied witness is only cleared, which makes this [J32](J32-two-copies-go-back-across-a-reboot.md). It could count as proof of an old disk. That was not built yet:
a copy is known by its ctime, which some kernels change by themselves, so ordinary restarts might then bring holds. That needs measuring first.

Test: `test/known/run.py Y6`.
