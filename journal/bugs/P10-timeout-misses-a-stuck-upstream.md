# P10: timeout misses a stuck upstream

Status: fixed.

An independent tester (a model) found it in d979f05. The proxy's timeout did not end a call to an upstream that had stopped reading.

**Cause.** The MCP library's write to a full pipe ignores its context.

**Wrong guess.** This was taken for fixed once the tester's script passed. That was only because the proxy had begun to list the tools before a protected call, and the listing
timed out first. A large call that passes through still hung, as would one whose upstream stopped after the listing.

**Fix.** Every write to a command ends with its context, in `pipe.go`.

**Test.** `TestTheTimeoutEndsACallToAnUpstreamThatHasStoppedReading`.
