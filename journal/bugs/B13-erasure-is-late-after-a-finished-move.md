# B13: an erasure is late after a finished move

Status: fixed.

An independent tester, a model, found it. With `--erase-within 20s`, payloads stayed in a node's log for up to 28 s if a drain had just ended.

A leader kept its log from a snapshot's index for 30 s after the last page, whatever became of the follower. It now keeps it only from where that follower has come to, and not at all once it no longer leads that follower.

`TestTheLogIsKeptForAFollowerThatHasPulled` shows it. The fix costs nothing.
