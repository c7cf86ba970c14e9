# A summary of the messages erases a rejection

Status: fixed.

A tester (a model) found it with LangChain's `SummarizationMiddleware`. A person rejected a charge, the older messages were summarized, and the step finished with its room unpaid and unlisted.

**Cause.** A rejected call never reaches a tool node, so the adapter looked for it in the final messages.

**Fix.** The pause stores the calls that wait. The ledger refuses the Finish until each has come back or is made good, also after a crash or a later pause.
A call that a node rejects with no pause, or that is rejected within a sub-agent, is found among all the messages that the graph's nodes were given.

Tests: `test_a_summary_does_not_erase_a_rejection` and its twin, and `approvals.txt`.
