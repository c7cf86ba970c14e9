# When a call that states no request is a repeat

This was the design of 0.7.0 and 0.8.0. [Stated requests](stated-requests.md) have replaced it.

The ledger hands a call an existing effect if slot, provider, amount, request and tool match. If the caller states no `request`, two different calls can match.
That gave three bugs: [P36](bugs/open/P36-tools-that-differ-only-in-data.md), [E67](bugs/E67-one-tool-passes-for-two.md) and [KU10](bugs/KU10-two-calls-with-no-request-count-as-one.md).
The yardstick was 106 programs that outside testers (models) had written against the released API.

| Option | Programs broken | Why not |
| --- | --- | --- |
| 0.6.0: a process lists the variants that it has made, by their source's literals | 0 | It missed numbers, data read at run time, and retries in another process. Nobody could predict it. |
| Refuse a closure with no `name`, and a `perform` with no `request`, when it is declared | 66, by a count of their source | It refuses ordinary work. |
| Refuse such a call only when it is handed an effect | At least 3 | It passes every test and fails at the first crash. |
| Refuse when two functions of one name exist in the process | Not run | Servers make their tools anew for each run, and a retry elsewhere is still missed. |
| **Refuse when the two calls show a difference** | 0 | Chosen |

What counts as a difference goes into the claim's `tool`, so the server is unchanged:

- A call with no request and no needs belongs to its step. Another step's call differs.
- In Python, the text, numbers, enums and frozen dataclasses that the function closes over, and a request's plain values that are no fields.
- The name that a model sees, if its agent has two functions of one name.

A process also remembers which function obtained its last 10,000 effects. Another definition is refused, within one attempt for `perform`, and always for a protected tool.

**Cost.** A tool that is made anew around a run's id is refused at its retry until it has a `name`. That is a refusal with advice, where the other mistake is a wrong "done".

**Wrong guesses.** Values were first compared by `repr`, and one program failed: its child process had the number 0 as the text "0". They are now compared as text.
A call with `needs` was first tied to its step too, which refused paying again for the same room from a second step.
