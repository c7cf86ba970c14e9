# TL1: an MCP tool that books and then asks leaves two rooms

Status: fixed. Found by a model tester.

The tool books, and answers `input_required` with no `requestState`. The model is told that nothing happened, and books elsewhere. The errors -32021 and -32042 did the same.

**Cause.** `send` in `mcpproxy/upstream.go` took a question for proof that the tool had not run.

**Fix.** The call is in doubt, unless the file says `asks_first`.

**Test.** `TestTheProxyAssumesNothingThatTheFileDoesNotState`, three cases.
