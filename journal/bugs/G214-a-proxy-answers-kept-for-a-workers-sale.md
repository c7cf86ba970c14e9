# G214: a proxy answers KEPT for a worker's sale

Status: fixed.

A model tester found it. Keep one proxy up, for any trip, beside a Go worker that uses the same bank and can cancel any sale. The worker changes a hotel after a hold and a capture. The proxy takes the cancellation and answers KEPT without asking the bank. The step is told "bank will not undo it", and 300 stays paid for a room of 450 (listed). That hit 6 to 20 of 20 trips. mcp.md says that a proxy sends nothing here, but not that it overrules a worker that could.

**Cause.** internal/tools/mcpproxy/chores.go:149 answers KEPT, which is final, for a chore that only this worker cannot do.

**Fix.** The proxy passes such a chore on through its provider's queue (`chores/passing.go`), and answers KEPT only if no other worker is there or has been in ten minutes. So it does with a check that its file cannot make.
Answering UNKNOWN would not do: the newest poll gets the next chore, and that is the proxy's own.

Tests: `TestAProxyLeavesAnSDKsSaleToItsWorker` in test/mcp.
