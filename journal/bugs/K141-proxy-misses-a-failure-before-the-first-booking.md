# K141: another MCP proxy misses a failure that came before the first booking

Status: fixed.

A tester (a model) found it while trying to break the fix of [K80](K80-another-proxy-charges-beside-a-refused-booking.md). 0.5.0 has it too. One of two rooms was sold out, and both were charged.

**Cause.** The history was read back only to the oldest booking that the charge needs.

**Fix.** It is read to its start.

**Test.** "or came before the first booking" in `test/mcp/unread_test.go`.
