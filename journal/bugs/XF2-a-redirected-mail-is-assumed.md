# XF2: a redirected mail is assumed to be sent

Status: fixed.

A model tester moved a mail API, whose old address answered 301, 307 or 308. Every mail was answered 200, and none was sent.

**Cause.** Any answer that the file did not know was in doubt, and so assumed. A file could not call a redirect `declined`.

**Fix.** A 307 or a 308 to the same request elsewhere means that nothing ran ([YG1](YG1-a-booking-that-answers-307-is-made-again.md)). A file may say so of other redirects, and the agent gets a 502 with no `Location`. Any other 3xx or 4xx is never assumed.

**Test.** `TestARedirectOrARefusalIsNeverAssumed` and `TestAnMCPRefusalIsNeverAssumed`.
