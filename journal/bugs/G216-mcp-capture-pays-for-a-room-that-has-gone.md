# G216: a capture pays for a room that has gone

Status: fixed.

A model tester found it. A new proxy captured 300 after someone had changed the room to one of 100.

**Cause.** Only a tool's own needs were judged.

**Fix.** A capture with no needs takes those of its hold's tool.

**Test.** `captureAfterChange` in `test/mcp/money_test.go`.
