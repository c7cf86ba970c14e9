# RU9: a starved wayfarer pays for few trips, and changes none

Status: fixed.

`TestHoldsCapturesAndRefunds` failed once on a busy host, with a clean audit, since no charge had been left unfounded. With a fifth of one core that happened in two runs of two.

**Cause.** No step began after `duration_s`. A change is a trip's third or fourth step, and no trip got so far in 6 s. A trip that has booked is now paid for and changed however late that is. The same starved runs then had 287 and 280 unfounded charges.

Test: `TestHoldsCapturesAndRefunds`, unchanged.
