# K521: a lookup takes a miss for a find

Status: fixed.

A model tester found it. A TypeScript search answered `[null]`, and a booking that never arrived was committed.

**Cause.** `lookupCheck` only counted the hits.

**Fix.** It refuses the spellings of a miss that `fencingCheck` does.

Tests: `checks.test.ts`.
