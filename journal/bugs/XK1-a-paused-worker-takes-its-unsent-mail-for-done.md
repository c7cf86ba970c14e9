# XK1: a paused worker takes its unsent mail for done

Status: fixed.

A model tester found it. In 24 pauses, workers of all three SDKs reported 131 mails whose tool had never started.

**Cause.** After a late FENCED an SDK begins afresh. The grant that had come with its first Begin was assumed by then, and was handed to the new attempt.

**Fix.** That of XF1: the first grant is void.

**Test.** `TestAFaultAtEveryPoint`, with `pause`.
