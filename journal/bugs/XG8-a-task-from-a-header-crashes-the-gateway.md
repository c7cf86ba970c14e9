# XG8: a task from a header crashes the gateway

Status: fixed.

A model tester let one tool read its task from a header while the file's task read an argument. A reworded retry ended each gateway that it reached.

**Cause.** The two templates' placeholders were paired by position after the header's had become text.

**Fix.** They are paired as the file wrote them. A panic in an MCP handler now ends only its request.

**Test.** `TestAToolMayReadItsTaskFromAHeader`.
