# TS9: TypeScript takes two different calls for one

Status: fixed.

This is TypeScript's form of [P36](open/P36-tools-that-differ-only-in-data.md). `seat("window")` and `seat("aisle")` made tools with one source and equal arguments, and the second was
handed the first one's receipt. So was a retry's `perform` without a `request`.

**Fix.** A call needs a `request`, and a tool a `name` or a `request`. Only a follow-up may have neither, since its key names it. The guesses are deleted.

**Options.** A JavaScript tool has no name of its own, as a Python function has.

| For a tool with no name | Wrong answer | Needless refusal |
| --- | --- | --- |
| Require a name or a request (chosen) | Only a name or a request that is untrue | Every such program, once, when the tool is defined |
| Go by the step | A retry that picks `bookSuite` for `bookRoom` | A later step's equal call |
| Go by a hash of the source | Closures | Every retry across an edit or a new bundle |
| Go by that hash only if another tool would ask for the same slot (0.8.0) | Closures | Such twins, across an edit |
| Read the closure with Node's inspector, in about 0.15 ms | Objects | An equal retry that closes over its delivery's number or a fresh bearer token, and only after a crash |

**Tests.** "a call that does not say what it books" and "two tools that differ only in a closure" in `sdk/typescript/test/doubts.test.ts`.
