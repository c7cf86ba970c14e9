# W1: a TypeScript check repeats an amendment as a whole charge

Status: fixed.

An independent tester (a model) found it in d979f05. One function served as the call and as `repeat`. The check charged 220 in place of refunding 80.

`repeat` was given only the token and a signal. It now also has the grant's `amended`, `refunded` and `fence`. Python's ready check already passes the whole claim.

Test: "a repeat of an amendment is shown what it amends" in `checks.test.ts`. It costs nothing.
