# XK4: a turn passes although one of its providers is down

Status: fixed.

A model tester found it. A turn cancelled a room, and its booking was then PROVIDER_DOWN.

**Cause.** A dry run did not look at outages.

**Fix.** It does, for each call that comes after another. A later wave of a turn that has passed is not paused.

**Test.** `TestATurnIsNotLeftHalfDoneByAnOutage`.
