# E34: a stream's deadline cancels its reader

Status: fixed.

A tester (a model) found it in 0.4.0. When the attempt of a suspended async generator ended, the task that had begun it was cancelled, in the middle of another order's call.

The interruption was bound to the task that entered the block. It now goes to the task that awaits the generator at that moment. If none does, it looks again four times a second.

Test: `test_the_end_of_a_jobs_attempt_interrupts_the_job_and_not_its_reader`.
