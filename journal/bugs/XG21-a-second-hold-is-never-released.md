# XG21: a second hold is never released

Status: fixed.

A model tester held, released and held anew, with a release route that names its sale by `subject`. The second release was told `repeated`.

**Cause.** Both releases had one step, which had finished.

**Fix.** If the slot has had a new sale since, the request is refused as `undone`, since it may be a late retry. With `despite` it goes, in a step named for that sale.

**Test.** `TestASecondHoldIsReleasedByItsSubject`.
