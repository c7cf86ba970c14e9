# XS7: a `Location` is resolved against the gateway

Status: fixed.

A model tester found it by reading RFC 9110 beside the code. It shows as [XF3](XF3-a-followed-303-says-not-done.md) does, and also for requests that pass through.

**Cause.** That of XF3.

**Fix.** The same, in both places. A credential in the query is taken out.

**Test.** `TestASuccessThatRedirectsLeadsThroughTheGateway`.
