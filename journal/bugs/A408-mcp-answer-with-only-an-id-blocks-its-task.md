# A408: a proxy's file of 0.7.0 charges the card and leaves its task in doubt

Status: open.

A model tester found it. A tool has no `done`, and its idempotent provider answers with only an id. The proxy starts with a warning, and charges. No check can settle the call, so the task's calls are refused. mcp.md now states the rule. That breaks K116, K120. 0.7.0 does not have it.

**Cause.** `showsEffect` in `mcpproxy/verdict.go` no longer believes an id, and the check's repeat gets the same answer. The file is still accepted.

Test: `test/finds/new-approvals/mcp_answer_with_only_an_id_blocks_its_task.py`.
