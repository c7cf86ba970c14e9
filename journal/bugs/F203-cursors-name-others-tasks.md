# F203: cursors name others tasks

Status: fixed.

An independent tester (a model) found it in b9761348. Cursors held other namespaces' task names.

**Cause.** A page ended at the next stored task. **Fix.** Among others' tasks, a walk starts and ends only at two bytes of the routing hash. So an edited cursor tells no more.

**Test.** `TestAWalkListsEachOwnTaskOnceAndTellsNothingOfOthers`.
