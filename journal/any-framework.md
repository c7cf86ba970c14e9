# Two hooks in place of more adapters

Protected tools worked unchanged on Google ADK, and a kill duplicated nothing. But a refund was declined, and the email "We refunded 99000" from the same message still went out.
In a retry, a refund of 1500 was kept, and the email said 2000. The adapters prevent both with turns, but each is 500 to 1,500 lines that follow a framework's private names.

| Option | Result |
| --- | --- |
| An adapter for each framework | Rejected. The OpenAI adapter's patch was bypassed by one minor release. |
| `with attempt.turn(calls)`, around the framework's own running of its tools | Not built. A framework gives a callback before its tools and one after, and no block to wrap. The calls would also wait for each other, so one that runs tools one at a time would stall the turn. |
| The hook makes the calls itself, and the framework is only handed the answers | Chosen. It needs one callback after the model's message, which both frameworks have. The order in which they run tools does not matter. |

The price is that the framework's own checks of arguments, and its approvals, come too late. So the caller validates, and `pause` takes the place of the framework's approvals.

**A resume does not need the framework's saved conversation.** The question holds the calls, they are made before the agent starts, and the briefing says how they ended.
The question passes through the application, so the ledger's stored pause decides whether it is the one that was asked.

Frameworks catch what a callback throws. So the pause or the fatal error is also kept in the `talk`, later turns throw it again, and `converse` goes by that and not by what the agent returned.

Unlike the adapters, the hooks do not show the model which arguments an earlier effect had. They have no schema by which to tell the model's own fields from secrets in a request.
The Go SDK has no such hooks.
