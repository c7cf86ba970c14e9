# J2: a return with the token unread is committed

Status: fixed.

The project's own journal admitted it. A tool that returned with its token unread, such as `return "needs a manager"`, was committed as a charge, and listed nowhere.

**Cause.** A return counted as a receipt, though the ledger knew that the tool had never asked for its token.

**Fix.** The ledger lists such a commit as CONTRADICTED, for every SDK. A person's CANCELLED then makes the step Undone, and KEPT clears it.
The caller still gets what its tool returned. The other ways are worse: a decline would charge again on every retry of a tool that calls with no key,
and a check at an idempotent provider would make the charge that the tool had refused.

**Cost.** A tool that rightly makes no call, or never sends its token to a provider that needs one, is listed each time.

**Tests.** The last case of `unread.txt`, `test_a_tool_that_returns_with_its_token_unread_is_listed`, and the rule in test/model.
