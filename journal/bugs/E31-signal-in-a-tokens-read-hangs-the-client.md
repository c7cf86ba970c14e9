# E31: a signal in a token's read hangs the client

Status: fixed.

A tester (a model) found it in 0.4.0. A handler that raised during the first read of `grant.token` stopped all of the process's leases and chores for good.

**Cause.** The tool's thread waited on a `concurrent.futures.Future`. The exception left its lock held, and the core then blocked on that. The line-by-line tests traced only the SDK's own files.

**Fix.** A grant uses no Future: it waits on a `SimpleQueue`, and hears of a cancellation through a latch with no lock. An `on_cancel` function that is added after the cancellation now raises to its caller.

Test: `test_a_grant_runs_no_library_code_that_a_signal_could_leave_holding_a_lock`.
