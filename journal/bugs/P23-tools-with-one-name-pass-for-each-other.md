# P23: tools with one name pass for each other

Status: fixed.

It is what the fix of [P5](P5-another-tool-is-handed-the-first-ones-effect.md) left, as its author (a model) saw. Two tools with equal arguments, slot, provider and amount
counted as one call if they had one name, as a factory's closures do, or none, as in TypeScript outside the adapter.

**Cause.** The name was all that told tools apart.

**Fix.** From level 4 on a grant also keeps a `tool_variant`, and a claim lists those of the other tools that its process has made. It differs only from an effect of one of those.
So an effect that an older SDK stored, or a tool that a deployment has edited, refuses no retry. Python's variant covers where the function is defined, the string literals, enums and functions that it holds,
and the name under which an agent offers it beside a namesake. TypeScript's is the source of `call`.

**Rejected.** Hashing all that a closure holds, or refusing while two closures exist at once. A server makes its tools anew for each run, around that run's id, and its retries would be refused.

**Cost.** Four bytes a claim. A retry in the same process is Differs if its tool holds another literal, or in TypeScript has another `call`, until it is given a `request`.

**What is left** is [P36](open/P36-tools-that-differ-only-in-data.md).

**Tests.** `tools.txt`, `test_variants.py`, and "two tools with equal arguments do not pass for each other, also to an observer".
