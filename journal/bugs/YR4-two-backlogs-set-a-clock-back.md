# YR4: two backlogs pass for a clock that was set back

Status: fixed.

A model tester paused nodes under load, and [XC2](XC2-a-pause-passes-for-a-clock-set-back.md) showed again.

**Cause.** A reading was in doubt only if it was over 5 s behind the last. One that was 4 s late was taken, and then one from the other connection that was 8 s late.

**Fix.** A reading is in doubt from 1 s behind.

**Test.** `TestEnvelopesThatWaitedSetNoClockBack`.
