# XK17: a framework's error in a tool is taken for a mail that was sent

Status: fixed. Found by a model tester, as a lead.

Under `assume_done`, a tool raises LangChain's `ToolException` for a bad address, or the model that was to write its mail is down. The mail is assumed, and the step finishes.

**Cause.** Only a framework's pauses and retries were known not to be a provider's answer.

**Fix.** Any error of an agent framework's own leaves the claim to a person. It is not voided, since the tool may have sent first.

**Tests.** `sdk/python/tests/test_framework_errors.py`, which also has LangGraph's `interrupt` and Pydantic AI's `ModelRetry`, and the last test of `vercel.test.ts`.
