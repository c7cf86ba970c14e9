# TY7: in TypeScript, any later success hides a stray call

Status: fixed.

An agent that was kept from an ended attempt ran its charge there, and was refused. The live step then booked a room, which cleared the failure, and finished unpaid. A step of another task never heard of the failure at all. This is TypeScript's form of [PY1](PY1-kept-client-calls-tools-in-its-first-attempt.md).

**Fix.** A stray call stops every live step of its task, and every later step of another task that has no `requires`. TA1 has narrowed that.

**Test.** "such a stray call is made good by no other" in `sdk/typescript/test/doubts.test.ts`.
