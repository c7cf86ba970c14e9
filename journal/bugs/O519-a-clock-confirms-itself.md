# O519: a slow clock confirms itself

Status: fixed.

A model tester found it. Z204 and VD5 again. Two of three nodes start after an outage, and one's clock has stood still. It counts as confirmed, so there is no doubt. A daily limit of 300 grants 600, and a key that expired 23 h ago works.

**Cause.** `Offset.Vote` sorted its caller's slice, so one clock took its peer's place there.

**Fix.** It sorts a copy. That uncovered two more: time in which the clocks are in doubt no longer counts as served, and a key whose expiry is in doubt gets `unavailable`.

**Tests.** `TestAClockThatHasStoodStillDoesNotConfirmItself`, `TestAKeyWhoseExpiryIsInDoubtWaits`, and `deadlines_run_while_a_fast_clock_stops_payments.py`.
