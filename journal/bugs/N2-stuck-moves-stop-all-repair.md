# N2: stuck moves stop all repair

Status: fixed.

An independent tester (a model) found it in d979f05. Partitions with no majority keep others from being rebuilt.

**Cause.** Moves that could not end kept their places, of which a node has three.

**Fix.** The directory's leader asks each moving group every 2 s whether it serves, and one that does not takes no place. No move starts in a group most of whose members are lost.
Counting lost members alone would miss a group whose rebooted replica waits for a dead one's word.

**Test.** `TestGroupsThatCannotMoveKeepNoOtherFromRepair`. **Cost.** When such groups serve again, a node may be joining more than three.
