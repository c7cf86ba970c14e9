# P7: null structured content hides a decline

Status: fixed.

An independent tester (a model) found it in d979f05. The proxy recorded a decline as a room, if the answer had `"structuredContent": null`.

**Cause.** The MCP library gives a null that is not nil, and the text was read only if there was no structured content.

**Fix.** Since 4eab22e a path is looked for in both.

**Test.** `declineBesideNull` in test/mcp, which fails if structured content hides the text.
