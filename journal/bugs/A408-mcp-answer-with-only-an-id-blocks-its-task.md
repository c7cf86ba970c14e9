# A408: a proxy's file of 0.7.0 charges the card and leaves its task in doubt

Status: fixed. Every tool needs a `done`.

A model tester found it. A tool has no `done`, and its idempotent provider answers with only an id. The proxy starts with a warning, and charges. No check can settle the call, so the task's calls are refused. mcp.md now states the rule. That breaks K116, K120. 0.7.0 does not have it.

**Cause.** `showsEffect` in `mcpproxy/verdict.go` no longer believes an id, and the check's repeat gets the same answer. The file is still accepted.

**First fix.** The check believed an answer that had an id and no field that could tell of a failure, if a second repeat got the same. A success with `last4` still stayed in doubt, since a stored decline may have the same bytes.

**Fix.** A file with a tool that has no `done` is refused at the start, and all guessing at answers is deleted. See [the design](../mcp-stated.md).

Tests: `TestMistakesNameTheirKey`, and `TestAnIdempotentToolsAnswerIsJudgedOnlyByItsDone` in test/mcp.

**Attempt.** Believing any stable answer with an id and no word of failure was tried. Four test cases then took a failure for a success, so it was not kept.
A list of harmless names such as `last4` would pass the script, but not tell a stored decline from a charge.
