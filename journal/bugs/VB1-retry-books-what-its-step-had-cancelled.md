# VB1: a retry books again what its step had booked and cancelled

Status: fixed.

A model reviewer found it among the README's limits. If the retry cancelled by the first run's token, its new booking stayed.

**Cause.** The slot was empty, so the repeated call passed for a new one.

**Fix.** The [call book](../call-book.md) hands the retry the cancelled booking, and it cannot finish until it has repeated the cancel or been told.

Tests: its transcript in `retrace.txt`, and `TestAGeneratedRetryGetsItsFirstAnswersAndMovesNothing`.
