# A606: a request with a compiled private method is refused

Status: fixed.

A model tester found it. A class had only public data and a `#private` method, and was compiled for ES2020.

**Cause.** E7's fix took the compiler's helper for the read of a field.

**Fix.** TypeScript's forms for a method and an accessor no longer count.

**Test.** "a request whose methods read only what is stored goes" in `doubts.test.ts`.
