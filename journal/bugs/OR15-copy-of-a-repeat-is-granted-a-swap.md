# OR15: a second copy of a repeat is granted a swap

Status: fixed.

Seed 7080422 of test/model found it. A retry repeated an amended booking with no `if_differs`, and then again with one and a base. A second copy of that last request was granted a swap. It is now handed the effect again.

**Cause.** The first repeat left the part open, and the second closed it. Only the first was remembered, so a copy of the second passed for a new call.

Test: `rare.txt` among the ledger's scenarios.
