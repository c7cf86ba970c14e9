# X5: a big task forgets the order of its steps in the upgrade

Status: fixed.

An independent tester, a model, found it. A step was live in a task with a summary from level 1, which has no first attempts. When that attempt ended the step lost its order, and its retry
became the latest step.

The attempt that is live now becomes the step's first. A step that was not live takes the attempt of its first claim. One with neither is still ordered by its next `Begin`: to find its first
would take a search of the whole history. protocol.md says so.

`TestAStepFromAnOldSummaryKeepsItsOrder` failed before the fix. Its first version did not, because this release stores the order at level 1 too.
