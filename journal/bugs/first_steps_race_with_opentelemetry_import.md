# first_steps_race_with_opentelemetry_import

Status: fixed.

An independent tester (a model) found it in d979f05. A new process failed while another thread was importing OpenTelemetry.

The SDK used a module that was only half loaded. It now waits for the import.

Test: `test_a_step_waits_for_an_import_that_another_thread_has_begun` in `sdk/python/tests/test_tracing.py`.
