# XS4: MCP calls go through `HTTP_PROXY`

Status: fixed.

A model tester set that variable to a proxy which repeats requests. It saw the server's key, and one call sent two mails.

**Cause.** The MCP upstream had a second set of transport settings, copied from Go's default.

**Fix.** REST and MCP share `rules.NewTransport`. That also closes idle MCP connections before common servers do.

**Test.** `TestMCPCallsGoThroughNoProxy`.
