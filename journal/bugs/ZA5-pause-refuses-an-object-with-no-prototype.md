# ZA5: `pause` refuses an object with no prototype

Status: fixed. 0.9.0 does not have it.

It was a model tester's lead. TypeScript's `talk.pause` refused arguments such as `querystring.parse` gives.

**Cause.** A pause stores only what comes back equal, and such an object comes back as a plain one.

**Fix.** It is made plain first, at any depth.

**Test.** "a question may have objects with no prototype" in `converse.test.ts`.
