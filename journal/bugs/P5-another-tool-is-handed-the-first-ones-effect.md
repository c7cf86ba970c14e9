# P5: another tool is handed the first one's effect

Status: open.

An independent tester (a model) found it in d979f05. `book_economy(flight)` and `book_business(flight)` name one slot at one provider, with no amount.
The default request is the arguments alone, so the second passes for a repeat of the first. TypeScript's default has the same gap, and its tools have no names.

No fix was built. Putting the function's name in the request has three costs, each of which is wrong money for programs that work today:

- No stored request has the name, so every retry across the upgrade would differ, and under `swap` book again.
- A function that is renamed, or a booking tool and a change tool that ask for the same room, would differ in the same way. So would a retry in another SDK.
- A check that sends `claim.request` on, as an old worker's does, would send the name with it.

A field of the claim beside the request, compared only when both sides have one, would avoid the first and the last. It needs a new stored fact, and leaves the second.
Until then, the manual says that such tools must each be given a `request` that says what they book.
