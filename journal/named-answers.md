# A yes names its call

## The problem

In 0.8.0 a person's yes could reach another payee, question or step, with nothing listed. A model tester reproduced each of these.

| Where | What happened | Cause |
| --- | --- | --- |
| Plain code | A yes to paying Ann 300 paid Bob 300. A room's yes booked a flight (A502). | A guard tested its caller's approval itself. |
| `HumanInTheLoopMiddleware` | One `Command(resume=...)`, delivered twice, booked the room and paid. | The answer named no question. |
| Steps in one LangGraph node | The flight's yes booked the car (A714). A step finished with another's checkpoint (A718) or `@task` result. | LangGraph counts a node's interrupts, graphs and tasks, and a finished step skips its own. |
| A node's guard | An old yes came back after an update (A719), or a new one was dropped for ever (K712). | The adapter guessed whether an unnamed yes was new. |

0.8.0 had mended such cases one at a time, with notes in each pause of which place in a node's list belonged to which slot, and which answers were spent.

## The options

| Option | Result |
| --- | --- |
| More notes on places and spent answers | Each patch left a case open. No note can tell a second copy of an unnamed yes from a new one. |
| Let the server refuse a guarded call that its question does not have | It cannot tell a guard that asks from one that checks a limit. Refusing both was A502, and granting both pays unasked. |
| Store with each step how many interrupts and graphs it had | Not built. It cannot help steps that run in parallel. |
| **Give each question a name, and take only answers with that name** | Chosen. Its trial added 200 lines to the LangGraph adapter and removed 232. `ask` added 110. |

## The design

A call's name is a hash of its intent, provider, tool, request, amount and terms.

- **Plain code and Temporal.** A guard always calls `ask`. The question's memo lists the call's name and those approved before it, so the newest approval is all that a caller keeps. `pause` in a guard is refused in the first run.
  A guard that has not asked is then known to be a limit, and its claim says so. That also cures A506.
- **LangGraph.** Each step within a node, and each guard of a node's call, gets a namespace from its name. LangGraph makes interrupt ids, checkpoints and task ids from the namespace.
  The first answer is stored as a decision of the step. An unnamed answer is refused.
- **The server** holds a claim to the request of its question as well. That covers a model's calls, which go by their ids.

## What reading the trial changed

- **LangGraph takes a task's first interrupt id for any later one,** to serve old threads. So a named yes that was delivered twice still approved the second guard of a turn, or a node's second `interrupt`. The trial had assumed that naming was enough. Within an attempt that id is now dropped once it has been used.
- **Threads of 0.8.0 would not just ask again,** as the trial expected. A guard's yes lay first in its node's list. With the guard in a namespace of its own, the node's next `interrupt` took that yes, against a person's no.
  Such a thread is now `Stale`, and so is one whose checkpoint holds an unnamed answer. A step within a node notes at its release that it keeps its own answers, which tells it from one of 0.8.0. Carrying old answers over would have kept all the old code.
- **A call that is priced from its needs had no request or amount in its name.** So its guard passed for Bob on Ann's yes. In the cases that were run, the server still refused that as Stale, but it does not hold every earlier yes to its terms. The call is now priced first, with one dry claim. One whose needs are still being booked in parallel may be asked about twice.
- **A step that its node tried again at once was handed its own old `@task` results,** made no call, and ended in DRIFT. Its tasks now count on within one run of the node.
- **An async guard that forgot to await `ask` let its call go.** A question now counts as open from the moment of the call.
- **A guard no longer knows whether it will ask,** so nobody knew what to show the person. `Paused` now has the question's key.
- **Observe-only mode stores no question,** so `ask` would have asked for ever. There the approval is the list itself. That mode leaves LangGraph's answers alone.
- **A Temporal activity that names no approval** would have asked for ever too. It now fails as `ApprovalUnnamed`.

A step within a node cannot refuse an unnamed answer, since that may be for the node's own interrupt. It logs a warning and asks again.

## What it costs

- Callers write `Command(resume={question.id: True})`.
- `get_state(subgraphs=True)` misses a graph within a node's step.
- A question whose words differ in each run is never answered.
- The adapter uses two more private names of LangGraph, `_interrupt_id` and `_scratchpad`, and no longer `PregelLoop._first`. So the extras take only tested versions.

## Also decided

**`requires` is compulsory for an agent's run.** A model that books and forgets to pay looks like one whose customer pays later. 0.8.0 asked only when the model had made no call at all. Asking always costs one argument, and fails in the first run.

**A model's `cancel_effect` stays in its step.** A model could undo any booking whose token it had seen. A refusal shows it such tokens. A step whose job is to cancel is given `cancel_any_effect`.

**Temporal's codec is found by wrapping the worker's start of an activity.** A `codec=` option would leave results in the clear wherever it was forgotten. `activity.client()` exists only in async activities. A process pool cannot reach the codec, so that pairing is refused.
The codec is bound to no workflow, because another workflow may be handed the result.
