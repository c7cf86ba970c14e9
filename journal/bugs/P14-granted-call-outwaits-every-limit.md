# P14: granted call outwaits every limit

Status: fixed.

An independent tester (a model) found it in d979f05. A granted Python call could wait without limit for a renewal.

**Cause.** A call goes out only on a fresh lease, and the wait for one had no deadline.

**Fix.** After the client's `timeout` the grant is given back, and the call raises `Unavailable`. TypeScript's wait already ends with its retry limit, and Go's with its context.

**Test.** `test_a_granted_call_waits_for_a_renewal_no_longer_than_the_timeout` in `sdk/python/tests/test_interruptions.py`.
