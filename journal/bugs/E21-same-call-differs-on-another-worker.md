# E21: under Vercel, an identical retry differs on another worker

Status: fixed.

A tester (a model) found it while trying to break the fix of [P5](P5-another-tool-is-handed-the-first-ones-effect.md), which caused it. A protected function went by the first of a model's tools that had called it in that process.

It now goes by the least of the names whose `execute` it is. Using the calling tool's name was my first try, and broke an existing test in which two tools share one function.
A function that only closures call has no name, which is [P23](P23-tools-with-one-name-pass-for-each-other.md).

Test: "a call is the same whichever of a model's tools used its function first" in `sdk/typescript/test/turns.test.ts`.
