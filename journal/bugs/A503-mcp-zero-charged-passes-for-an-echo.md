# A503: the proxy commits `"charged": 0`

Status: fixed.

A model tester found it. A bank answered a failure with an id and `"charged": 0`. The call had a tip of 0, and was committed.

**Cause.** A408's fix took a field for an echo if any argument had its value.

**Fix.** The name must match too, or be `amount`, `total`, `price` or `currency` with a value other than 0.

Tests: `TestAnIdempotentToolMayAnswerWithAnID`.

The guess has since been deleted, with its script and test: every tool needs a `done` ([A408](A408-mcp-answer-with-only-an-id-blocks-its-task.md)).
