# G214: a proxy answers KEPT for a worker's sale

Status: open. No fix has been tried.

A model tester found it. Keep one proxy up, for any trip, beside a Go worker that uses the same bank and can cancel any sale. The worker changes a hotel after a hold and a capture. The proxy takes the cancellation and answers KEPT without asking the bank. The step is told "bank will not undo it", and 300 stays paid for a room of 450 (listed). That hit 6 to 20 of 20 trips. mcp.md says that a proxy sends nothing here, but not that it overrules a worker that could.

**Cause.** internal/tools/mcpproxy/chores.go:149 answers KEPT, which is final, for a chore that only this worker cannot do.

Test: `test/known/run.py G214`.
