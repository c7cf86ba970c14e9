# TD17: a late copy of a claim that was handed an effect is granted

Status: fixed.

A model tester found it with the raw API. An attempt was handed a room, and cancelled it. A late copy of that claim was then granted a room that nobody would book. So was the copy of a refused group.

**Cause.** Most handings leave no note of their claim's id. A group's refusal was noted for one member, and a copy was refused only if that member would be granted.

**Fix.** A claim is not granted under a `seq` below that of its attempt's cancel in the same slot. A client that is still waiting raises its `seq`. A note for any member stops the whole group.

**Test.** The last case of `late_copies.txt` among the ledger's scenarios.
