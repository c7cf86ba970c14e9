# ZA6: an MCP result stores its credential

Status: fixed.

It was a model tester's lead. An MCP server echoed the proxy's key in a booking's result. The ledger stored that, and the model was shown it.

**Cause.** Only the gateway's REST side masked answers.

**Fix.** Both use `rules.Secrets`. The proxy masks the credentials in `upstream` and its secret variables, in the answers of protected tools, checks and cancels. No cancel goes with a mask in it.
A key that a command reads from its own environment is unknown to the proxy, unless `variables` calls it secret.

**Test.** `credentialEchoed` in `test/mcp/inputs_test.go`.
