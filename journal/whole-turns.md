# Whole turns in the Python adapters

At d979f05 a turn held only its protected bookings, and only until a dry run. A cancel went ahead of a booking that a person then denied.
A charge went beside a booking that was sold out, malformed, rejected by a guardrail or made by a sub-agent. LangChain's `create_agent` had
no turns at all. An approval for 300 paid for a room of 450. We knew from 18 small programs, each with one such fault, all of which now hold.
The rules are in [turns.md](../docs/turns.md). The order and the approvals have since moved into the ledger: see [stored-turns.md](stored-turns.md).

To check that the new tests can fail, we ran four of their files against the released SDK: 94 of 127 cases failed.

## How a turn is gathered

| Option | Why not, or why |
| --- | --- |
| Run each tool twice: once to learn its claim, and once to send it | Tracing, middleware and decorators would see two calls, and a plain tool cannot be rehearsed. Not built. |
| Plan the whole turn from its arguments | It cannot see a `before`, injected arguments, or a plain tool that calls a protected function. It is kept only for calls that are queued. |
| Let each call run to its first request, and wait there | Chosen, as before. The approvals and the validation are then the framework's own. |

What changed is the default. A call that had not come in time used to be ignored. Now it withholds the turn, unless its arguments say all
that there is to know. That breaks one thing which worked: under `max_concurrency=1`, a turn whose queued call has a `before`. Running that
guard on the waiting call's thread would mend it, but the guard may want arguments that only the framework can inject. The model is told to ask
for one call at a time instead.

The first draft ordered calls by their needs in the SDK, with a small copy of the test for overlap. The ledger's dry run now gives each
call a wave, and its Finish judges whether failures were made good, so that copy never landed.

## Reaching `create_agent` and sub-agents

The design suggested wrapping the model. That shows a turn, but cannot hold a call or give the model a refusal, and a sub-agent's model is as hidden as its tools.

| Option | Why not, or why |
| --- | --- |
| Refuse graphs that have no `tool_node` | `create_agent` is how LangChain now builds an agent. |
| Copy the graph with its nodes wrapped, or offer a middleware | A graph that a tool invokes is out of reach, and a forgotten middleware fails silently. |
| LangChain's callbacks | They reach sub-agents, but cannot turn a refusal into the tool's answer. |
| Wrap the framework's entry points when the adapter is imported | Chosen. It needs no change in the caller's code, and does nothing outside an attempt. |

The price is that we patch other people's classes, two methods of them private. If those are renamed, the import fails, which is the safe way to fail.

## Answers that went to the wrong question

LangGraph gives a node's answers to its interrupts in the order that they come, and a node's tools run in parallel. So a slow question about
a room got the answer about the card. Running every tool in order would mend that, but would slow down parallel searches in every turn. Calls now start in
order only when the task has answers to give. When it has none, they run together, and the question that is shown is the first in the model's order.

## Old approvals

A pause journals the attempt's view, and the resume sends that one. LangGraph can also resume after a crash, so each checkpoint has the view in its
metadata. That alone would not do: the metadata is fixed for an invocation, so a run that had been told of a change would be refused over it for ever.

For Temporal we first turned an outdated approval into another `Pause`. Then we read our own example, whose workflow keeps `approved` set, and
would have run the activity again at once and paid. It is now a failure that is not retried.

The OpenAI Agents SDK and Pydantic AI know a pause by the ids and arguments of its calls. If a model repeated both after being told of a change, and the
first approval was then delivered again, it passed for the second. A stamp in the saved history would not have been enough: an application may apply the old answer, which
names only the id, to the newest history. So a call whose id was in an earlier pause gets a new one. Renaming every call was ruled out, since providers that keep the
conversation need their own ids back. The first try renamed in `on_llm_end`, by when the OpenAI Agents SDK had already dropped the call as a repeat.

## What the trips found

The first 600 generated trips had 3 failures, all with no fault. Under the OpenAI Agents SDK a plain tool booked a group, beside a payment that needed approval.
Only protected tools paused with their turn, so the plain one was withheld, and would have been on every try. Such a turn now pauses whole. The next 2,000 trips all held.
