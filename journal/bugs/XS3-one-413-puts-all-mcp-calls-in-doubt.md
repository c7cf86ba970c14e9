# XS3: one 413 puts all MCP calls in doubt

Status: fixed.

A model tester sent one large argument while 20 other tasks' calls were under way. The server carried all 20 out, and each waited for a person.

**Cause.** The MCP SDK ends a session over one answer that it cannot read, and all agents share a session.

**Fix.** The transport reads each answer first, and turns a bad one into that one request's error. A call also keeps its answer if the session ends.

**Test.** `TestOneCallsTroubleCostsNoOtherItsAnswer`.
