# journal/bugs/CI7: a step that is reopened twice forgets its first attempts

Status: fixed.

CI found it. In the loaded roll, a late `Begin` was BUSY where the model wanted FENCED.

**Cause.** VE6's fix read attempt ids from the step's first attempt on. Reopening an unfinished step moves that. The run's record was not kept, so this cause comes from reading.

**Fix.** The search starts at the step's earlier finish.

**Test.** `TestALateBeginIsFencedAfterAStepWasReopenedBeforeAndAfterItsFinish`.
