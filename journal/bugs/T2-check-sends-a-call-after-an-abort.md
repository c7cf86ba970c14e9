# T2: a check sends a call after an abort

Status: fixed.

An independent tester (a model) found it. In TypeScript, a step's signal aborted while its claim was on the way, and the check charged 11 to 19 of 120 orders whose tool never started.

The cause, the fix, its tests and its cost are in [P1](P1-check-sends-a-call-after-a-deadline.md).
