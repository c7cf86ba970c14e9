# TY5: a model's cancelEffect undoes another step's booking

Status: fixed.

A model in a support chat could cancel any token that it had seen, such as the room that an earlier step had booked.

**Fix.** `cancelEffect` takes only its own step's sales, and effects that are unfounded. A step whose job is to cancel uses `cancelAnyEffect`.

**Test.** "a model cancels another step's booking only with the tool for that" in `sdk/typescript/test/vercel.test.ts`.
