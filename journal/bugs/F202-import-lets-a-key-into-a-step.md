# F202: import lets a key into a step

Status: fixed.

An independent tester (a model) found it in b9761348. After an observed import, a hotel key could retry the step that pays.

**Cause.** The import counted as that key's attempt. **Fix.** It does not, and such a call is recorded under the step `imported`.

**Test.** `TestAnObservedCallGivesItsKeyNoWayIntoAnothersStep`.
