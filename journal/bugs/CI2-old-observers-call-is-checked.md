# journal/bugs/CI2: a call of 0.7.0's observer is checked

Status: fixed.

CI found it. Its TypeScript SDK failed a conformance scenario on new nodes.

**Cause.** An import that did not say what its call had sent was stored as a claim in doubt.

**Fix.** It is stored as before: committed, and listed as AMOUNT_UNKNOWN.

**Test.** That release's `observe_only.txt`, in `.ci/released`.
