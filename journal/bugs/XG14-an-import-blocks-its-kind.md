# XG14: an import blocks its kind

Status: fixed.

A model tester imported one mail with no step. Every other mail of that task was then refused for good.

**Cause.** Each step must account for such an import, and the gateway kept none.

**Fix.** It keeps those of other subjects, and a later change of one does not undo its own step.

**Test.** `TestAnImportAnswersItsRetryAndBlocksNothing`.
