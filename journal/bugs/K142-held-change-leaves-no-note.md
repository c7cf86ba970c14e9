# K142: a change that an MCP proxy holds back leaves no note for the others

Status: fixed.

A tester (a model) found it while trying to break the fix of [K80](K80-another-proxy-charges-beside-a-refused-booking.md). 0.5.0 has it too. The upgrade was not made, and another proxy charged its price.

**Cause.** Only calls that the ledger or the provider had refused were noted.

**Fix.** One that is held back in its step is too, as is an amendment whose replay has been overtaken. A call that is withheld in the line never reaches its step, and leaves none.

**Test.** "or was held back" in `test/mcp/unread_test.go`.
