# RU17: retry after replacing what it was handed

Status: fixed.

An independent tester (a model) found it. A retry is refused for ever if its first call was handed another step's charge or capture, and its step then replaced that or changed the room.

**Cause.** A retry's calls are matched only with the claims that its own step made.

**Fix.** While a retry owes something, the ledger reads up to 512 facts to see what its earlier attempts were handed. Only stated calls count, so 0.6.0's programs are refused as before.

Test: `replay.txt` among the ledger's scenarios.
