# XG7: a cancel is taken for an update

Status: fixed.

A model tester gave a file the cancel `PATCH /visits/{result.id}` and the route `PATCH /visits/{id}`. The agent's cancel went as an update, and the visit was later called `repeated`.

**Cause.** Routes were tried before cancels.

**Fix.** A request with all the fields and fixed values of a cancel is tried as that first. If the cancel has fixed values, such a request never goes as an update.

**Test.** `TestACancelIsNotTakenForAnUpdate` and `TestARouteThatOnlyLooksLikeACancelIsCalled`.
