# RU8: a late copy of a second repeat is granted

Status: fixed.

Seed 8309145 of test/model found it. A client with no `if_differs` was handed its amended room twice, and then cancelled it. A late copy of the second request was judged as a new call.

**Cause.** Only the first request to be handed a part was noted, though such a client can be handed it again.

Test: `rare.txt` among the ledger's scenarios.
