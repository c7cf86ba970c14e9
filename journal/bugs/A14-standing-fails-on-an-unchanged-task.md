# A14: standing fails on an unchanged task

Status: fixed.

An independent tester (a model) found it in d979f05. `task standing` failed on a large task with claims in doubt, though nothing changed.

**Cause.** A page's version was the end of the task's history, which grows with the leader's notes of how long each doubt has lasted.

**Fix.** The version leaves out the notes at the end. That place is not stored, so a version can still move once if a big task is loaded again between two pages. Equal versions show one moment, as before.

Test: `TestTheVersionOfWhatStandsIgnoresNotesOfTime`.
