# FA5: booking agent and payment agent loop for ever

Status: fixed.

An independent tester (a model) found it in d979f05. A booking agent that retried after each swap kept a payment agent charging again.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `test_a_booking_agent_that_retries_and_chooses_anew_books_once` in `sdk/python/tests/test_amounts.py`.
