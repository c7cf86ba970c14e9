# T14: keep with an empty list unties a charge

Status: fixed.

An independent tester (a model) found it in d979f05. Under the Vercel adapter, `keep_effect` with empty `needs` unties a charge from its room, so a later cancel lists nothing.

**Cause.** The tool took an empty list for "needs nothing", and models give one for no reason.

**Fix.** An empty list unties only an effect that is unfounded. Python had the same mistake.

**Tests.** `turns.test.ts`.
