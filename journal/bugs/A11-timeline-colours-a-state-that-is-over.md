# A11: the timeline colours a state that is over

Status: fixed.

An independent tester (a model) found it. An adopted payment "is COMMITTED" and "was" unfounded, and one that was kept on a new base "is CLAIMED".

The cause, the fix and the test are those of [X12](X12-console-counts-an-amended-room-twice.md).
