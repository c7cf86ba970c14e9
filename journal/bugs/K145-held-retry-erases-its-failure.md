# K145: a retry that the MCP proxy holds back erases its own failure

Status: fixed.

A tester (a model) found it while trying to break the fix of [K41](K41-withheld-call-wipes-the-failures.md), which caused it. A fare was then charged with no flight.

**Cause.** A failed call takes the place of the one that it tries again, but one that is held back stops fewer calls.

**Fix.** A call that is held back leaves a real failure in place.

**Test.** "nor does its own retry, if that is held back" in `test/mcp/unread_test.go`.
