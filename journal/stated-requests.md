# Stated requests

## The problem

The ledger hands a call an existing effect if slot, provider, amount, request and tool match. A caller could leave the request out, and each SDK then [guessed](sameness.md) what the call was:
from its step, its function's source, or the values that the function closed over. Each guess missed something. A choice in a dict, an object or a class's private field was not seen,
so a retry that chose the Station was handed the Harbour's receipt, with nothing listed (P36, KU10, TS9, GT6, E7). Model testers reran all five on 0.8.0, and all showed.

No guess can be right. A call reads `job["x"]`, which is 1 in the first attempt and 2 in the retry. If that is a room's number, the retry must be refused. If it counts deliveries, the retry must get the receipt.

## Options

| Option | Cost | Why not |
| --- | --- | --- |
| Compare more of what a function carries (0.8.0) | None of 106 outside programs changed. | It left the five bugs. It also refused, only after a crash, a tool that closed over a run's id. |
| Refuse a call with no request when it is handed an effect | At least 3 of the 106 | It passes every test, and fails at the first crash. |
| Require a `request` of every tool | Not counted. The README's first program would grow. | A plain function's name and arguments already say what it books. |
| Know a Python tool by its module too | Not run | A tool that moved, or that ran as `__main__`, would be refused only after a crash. |
| Refuse a second tool of one name when it is defined | Not run | `hotels.book` and `flights.book` are ordinary, and so is a notebook that defines a tool again. |
| **Require a `request`, except of a plain Python function and of a follow-up** | 66 of the 106, by a count of their source | Chosen |

The chosen option was rejected for 0.7.0 because it "refuses ordinary work". That was the wrong measure. Its refusal comes when the tool is defined or first run, names the one argument to add, and is met once.
The guess failed in production, after a crash, and said nothing.

A trial in the three SDKs added 61 lines and deleted 259. In Python's tests it touched 139 of 181 calls and 114 of 139 tools, since a test defines its tools around its fixtures.
A script made nearly all of those edits. No Python example needed a `request` or a `name`, and the README's first program is unchanged.

A closure may give a `name` in place of a `request`, which says that its arguments hold all of its choices. That suits a tool that closes over a client.
It is wrong for a factory's economy and business tools, so the refusal offers `request` first.

Python keeps three checks. Each can only part two calls, and never join them:

- A request's private fields go into a digest, since its JSON omits them.
- If an agent has two plain functions of one name, the names that its model sees count.
- A process refuses a plain function the effect that another function of its name has made.

## Whether a call has left

A tool at a lookup provider may raise before it reads its token. It has then either refused a bad date, or booked without the token, which no search will find.
The SDKs judged that by the error's type and wording. Four fixes in turn widened and narrowed the patterns (K602, A603, K706, A709), and a `KeyError` after a booking still booked twice (PS1).

| Option | Why not |
| --- | --- |
| Refuse a lookup provider that does not state `needs_token` | The trial did this, and passed its 84 tests. But it refuses the README's first program. |
| Assume that every call carries its token | A tool that omits it books twice, with nothing listed. |
| **Unless `needs_token` is stated, leave such a claim to a person** | Chosen. The worker logs what to state. |

The cost: at a provider that states nothing, a tool that raises `ValueError` for a bad date now needs a person. `needs_token=True` or `Declined` avoids that.

## What failed

- The trial of `keep` (PS2) recorded only calls that said `keep`. It missed `keep_or_swap`, batches, a first call that said `refuse`, and a retry that asks for the two mails in the other order.
- The trial looked through every `functools.wraps`. So a decorator that held the cabin, or a wrapped partial, passed for a plain function. A wrapper may now hold only the function that it wraps.
- With the check for a request moved to where every claim is built, it also refused the outline of a call whose price had raised. A hold then made that failed charge good. An existing test caught it.
- A `request` function that returns `None` was refused at first. But "no preference" is a fair request, and its author has stated it.

## What no ledger can know

A plain function may read its choice from a global, and a `request` may be untrue. Both send the same bytes for two choices. Only making the call would show the difference.
Two plain functions of one name and slot pass for each other only if the retry's process has never defined the first ([RW3](bugs/RW3-two-functions-of-one-name-pass-for-each-other.md)). It then sends what a tool does that has moved.
