# XG4: an outage loses mails that were refused

Status: fixed.

A model tester found it. After 30 s with no majority, 2 to 7 of 30 mails that the gateway had refused were assumed. With no order, 6 to 8 of 30 tickets waited for a person.

**Cause.** That of XF1. The client withdrew an unanswered Begin for only 2 s.

**Fix.** That of XF1, at every provider where no search could free the claim. If the Mark itself goes unanswered, the client declines until it is heard, and says `ErrUnheard`.

**Test.** `TestAFaultAtEveryPoint`, at `unchecked`, and `TestADeclineIsSentUntilItIsHeard`.
