# K143: a fare passes its own flight, which the MCP proxy has held back

Status: fixed.

A tester (a model) found it while trying to break the fix of [K43](K43-unconfirmed-call-is-no-failure.md). 0.5.0 has it too. Another guest's fare had failed before.

**Cause.** Any call of a failed one's kind passed for another try at it.

**Fix.** It must be for the same subject too.

**Test.** "a held call stops a charge, though another guest's has failed" in `test/mcp/unread_test.go`.
