# L204: Go workers do not recover from an outage

Status: fixed.

A model tester found it on real nodes. Workers on half a core made 1,523 commits a second. 60 to 90 s after an outage of 75 s they made 1,049, and 1,509 leases expired each second.

**Cause.** The process began every job that had piled up. With 20,000 attempts at once, renewals waited for the CPU for longer than a lease, and the retries of the fenced attempts kept it so. Three things added to the load. Waits for a renewal polled every 5 or 20 ms. Every failed dial woke every waiting caller. The time before a `Begin` was first sent counted against its lease, so each looked late.

**Fix.** `client/turnstile.go` sends eight requests that open work for each round of the process's runnable goroutines. It needs no threshold and no clock. A limit on begins in flight was the other option, but parked begins would have used it up. The waits sleep until a renewal is confirmed, a failed dial wakes nobody, and a lease counts from the first send that can have landed. The same case now has 2,542 commits and 130 expiries a second. That is the share of expiries which its planned crashes bring with no outage.

**Test.** `TestABusyProcessFinishesItsAttemptsBeforeItBeginsMore` and `TestFailedDialsWakeNoCaller`.

**Python and TypeScript** had the same bug. With 10,000 jobs waiting at the end of an outage, a Python worker on one core finished 49 in 90 s. A TypeScript worker retried 3,892 of 20,000.
Each now has a turnstile, of eight Begins for each round of its event loop. They finish those jobs in 34 and 33 s, with no retry: `test/finds/clients/workers_recover_from_an_outage.py`.
CI only reports that timed script. `test_turnstile.py` and `turnstile.test.ts` count the turns, with no clock.
