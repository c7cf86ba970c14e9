# XF4: a success by 302 cannot be stated

Status: fixed.

A model tester used an API that answers each success with 302. The file could not call that `done`, so the first good call waited for a person.

**Cause.** Only a 2xx or a 303 could be a success.

**Fix.** A 302 may be too, and is treated as in [XF3](XF3-a-followed-303-says-not-done.md).

**Test.** `TestASuccessThatRedirectsLeadsThroughTheGateway`.
