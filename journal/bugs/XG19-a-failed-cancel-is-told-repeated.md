# XG19: a cancel that has failed is told `repeated`

Status: fixed.

A model tester reported a booking's cancel as failed. The agent's next cancel got 204, while the booking stood.

**Cause.** The gateway believed that the cancel's step had finished, and did not look at the effect.

**Fix.** It says `repeated` only of an effect that is COMPENSATED.

**Test.** `TestACancelThatHasFailedIsNoRepeat`.
