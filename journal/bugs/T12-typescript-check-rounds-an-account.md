# T12: a TypeScript check pays a rounded account

Status: fixed.

An independent tester (a model) found it in d979f05. A Go worker stored a 64-bit id, and a TypeScript check repeated the call with it rounded.

`JSON.parse` rounds silently. An integer that would not print as it was stored is now a `bigint`, which the codec stores again with the same digits. In a receipt it is
a string, as a bare one already was, since receipts pass through frameworks that call `JSON.stringify`.

Test: "an integer that no number holds keeps its digits" in `values.test.ts`. A check that passes such a request to `JSON.stringify` now throws, and its claim stays in doubt.
A fraction that no number holds is read as a string of its digits, and no check repeats its call: "a fraction that no number holds" in `doubts.test.ts`.
