# GT5: a read that the ledger accepted is told that nothing will be sent

Status: fixed.

A checker (a model) saw it on a starved host, and ec24d5f4 eased the test instead ([S5](S5-abandoned-claim-keeps-its-slot.md)). The ledger accepted the mark that a token was read, and the news of a fence overtook that answer.
`ReadToken` failed with `ErrSealed`, which says that no call may be sent, and the check then made the call.

**Fix.** Once the mark is on its way, a fence no longer seals the grant, and the SDK waits up to 2 s more for the answer. If the mark was accepted, the tool gets its token. If it was refused, the claim is void.

Tests: `aReadThatWasAcceptedBeforeAFenceHandsOutItsToken`, and `aReadThatRacesWithAFenceIsOneOrTheOther` without the exception.
