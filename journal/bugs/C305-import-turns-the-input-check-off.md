# C305: import turns the input check off

Status: fixed.

An independent tester (a model) found it in b9761348. After an import, another job was told "done".

**Cause.** The input was stored only in a step's first attempt. **Fix.** In a step that began with an import, each attempt passes it on.

**Test.** `TestAStepThatBeganWithAnImportKeepsItsJobsInput`.
