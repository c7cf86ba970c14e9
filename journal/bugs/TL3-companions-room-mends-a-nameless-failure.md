# TL3: a companion's room mends a nameless MCP failure

Status: fixed. Found by a model tester.

Ann's further nights fail because the call gave no name. Bob books those nights. A charge or a mail for all rooms then goes out unconfirmed.

**Cause.** `makesGood` in `mcpproxy/elsewhere.go` took any needed room for those dates as the corrected call.

**Fix.** That guess is deleted. A nameless failure costs one confirmation, unless the payment is the exact total of what stands.

**Test.** `TestTheProxyAssumesNothingThatTheFileDoesNotState`, two cases.
