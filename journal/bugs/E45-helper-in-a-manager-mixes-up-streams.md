# E45: a helper in a context manager mixes up streams

Status: fixed.

A tester (a model) found it in 0.4.0. It is [P6](P6-streamed-job-charges-in-another-attempt.md) again, where the attempt is entered by a helper function. One order finished unpaid, with another's receipt.

The search for the frame that holds a block stopped at the first plain function. It now passes over those that are in no `with` statement, since they have nothing to end the block with.
Passing over all of them would have taken every step that a generator runs for that generator's own.

Tests: `test_jobs_that_enter_through_helpers_keep_their_attempts`, `test_a_step_that_a_job_runs_to_its_end_may_start_threads`.
