# TS9: TypeScript takes two different calls for one

Status: limit. Some of it is fixed, and the end of this file says why the rest cannot be.

This is TypeScript's form of [P36](P36-tools-that-differ-only-in-data.md). `seat("window")` and `seat("aisle")` made tools with one source and equal arguments, and the second was
handed the first one's receipt. So was any `perform` without a `request`.

**Fix.** A tool can have a `name`. A call with no request and no name goes by its step, so another step's call differs. Within an attempt, such a call is refused if it would be
handed what another function got.

**Options.** A JavaScript tool has no name of its own, as a Python function has.

| For a tool with no name | Wrong answer | Needless refusal |
| --- | --- | --- |
| Require a name | None | Every program |
| Go by the step | A retry that picks `bookSuite` for `bookRoom` | A later step's equal call |
| Go by a hash of the source | Only closures | Every retry across an edit or a new bundle |
| Go by that hash only if another tool would ask for the same slot with these arguments (chosen, `twins.ts`) | Only closures | Such twins, across an edit |

A retry is still taken for a repeat if it differs only in data that is in neither its `request`, its arguments nor its `name`.

**Tests.** "two calls with no request" and "two tools that differ only in a closure" in `sdk/typescript/test/doubts.test.ts`.

**Why the rest stays.** Nothing says which values of a closure are the call's, so a retry's function for another hotel looks like its function for the same one. [KU10](KU10-two-calls-with-no-request-count-as-one.md) has the proof, and the attempt that failed in Python.

`test/finds/clients/what_a_caller_leaves_unsaid.py TS9` shows what is left.

**An attempt in TypeScript.** Node's inspector can read a closure after all, in about 0.15 ms. A build put a digest of the text and numbers that a call closes over into its tool's name, as Python does.
It refused the retry for another hotel. But it also refused an equal retry that closes over its delivery's number, and one with a fresh bearer token. Both work in 0.7.0, and would fail only at their first crash, and then at every retry. So it was not kept.
