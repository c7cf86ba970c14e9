# YU4: two errors are sorted wrongly

Status: fixed.

A model tester found it. Under `assume_done`, a `fetch` of a malformed URL was assumed, and gevent's timeout waited for a person.

**Cause.** TypeScript took any `TypeError` with a cause for a failed send. Python took whatever is no `Exception` for a framework's signal, but for a few names.

**Fix.** A `TypeError` whose cause is another is a mistake in the program. `Timeout` is among those names.

**Test.** `test_a_timeout_that_is_no_exception_is_assumed`, and TypeScript's test of errors that show no send.
