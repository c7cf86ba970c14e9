# XK2: a shutdown takes an unsent mail for done

Status: fixed.

A model tester found it. A TypeScript worker that aborted its steps lost 32 mails in 12 shutdowns. A Python deadline during a claim did the same.

**Cause.** An aborted attempt declined nothing, and its Release had its grants assumed.

**Fix.** That of XF1. TypeScript also declines after an abort, and all SDKs hold a Release back behind a decline that is unheard.

**Test.** `TestAFaultAtEveryPoint`, with `abort`.
