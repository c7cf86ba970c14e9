# W13: single requirement is ignored

Status: fixed.

An independent tester (a model) found it in d979f05. In JavaScript, `requires` that is one intent and not a list is ignored.

**Cause.** `Array.from` of an object is empty. A batch's `effects` had the same gap.

**Fix.** Both are `invalid` unless they are lists.

**Tests.** `attempts.test.ts`.
