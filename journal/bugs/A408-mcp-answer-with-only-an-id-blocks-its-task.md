# A408: a proxy's file of 0.7.0 charges the card and leaves its task in doubt

Status: limit. An answer with only an id is fixed.

A model tester found it. A tool has no `done`, and its idempotent provider answers with only an id. The proxy starts with a warning, and charges. No check can settle the call, so the task's calls are refused. mcp.md now states the rule. That breaks K116, K120. 0.7.0 does not have it.

**Cause.** `showsEffect` in `mcpproxy/verdict.go` no longer believes an id, and the check's repeat gets the same answer. The file is still accepted.

**Fix.** The check believes an answer that has an id and no field that could tell of a failure, if a second repeat gets the very same answer. `{"id": "S1", "outcome": "sold_out"}` stays in doubt, so GT1 does not come back.

Refusing the file at the start would also stop tools that answer with a status, which work. A success with other fields, such as `last4`, cannot be told from a failure with such fields, and still needs a `done`.

Tests: `TestAnIdempotentToolMayAnswerWithAnID` in test/mcp.

`test/finds/admitted/mcp_answer_with_no_status_stays_in_doubt.py` shows what is left. A bank may store a declined charge under its key, with an id and the card's digits, so the same bytes can mean either.

**Attempt.** Believing any stable answer with an id and no word of failure was tried. Four cases of `TestAnIdempotentToolMayAnswerWithAnID` then take a failure for a success, so it was not kept.
A list of harmless names such as `last4` would pass the script, but not tell a stored decline from a charge.
