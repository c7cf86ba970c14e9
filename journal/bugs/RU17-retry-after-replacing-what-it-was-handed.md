# RU17: retry after replacing what it was handed

Status: open.

An independent tester (a model) found it. A retry is refused for ever if its first call was handed another step's charge or capture, and its step then replaced that or changed the room.

**Cause.** A retry's calls are matched only with the claims that its own step made.

Test: `test/known/run.py RU17`.
