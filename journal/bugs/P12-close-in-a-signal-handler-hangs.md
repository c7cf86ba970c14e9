# P12: close in a signal handler hangs

Status: fixed.

An independent tester (a model) found it in d979f05. `ledger.close()` in a signal handler could deadlock.

**Cause.** It waited for a lock that the interrupted code held. It could also come between the two halves of a wake-up of the core, and wait for a core that slept on.

**Fix.** `close` takes no lock, always wakes the core, and waits for it for 8 s at most. A caller looks again whether the client is closed once it has handed its job over.

**Test.** `test_a_close_anywhere_in_a_call_returns_and_ends_the_call` in `sdk/python/tests/test_interruptions.py`.
