# RQ2: the requests of calls under way fill memory

Status: fixed.

A model found it in a search for products of two limits. An attempt may have 50,000 calls under way, each with a request of 1 MiB.
A node of 512 MiB was short of memory after 8 s of such claims, and had not finished 1,000 effects after 140 s.

**Cause.** Every such request stayed in memory for its `Commit`. **Fix.** A task keeps 16 MiB of them, or 8 KiB in a shortage, and reads the others back.

**Test.** `TestTheRequestsOfCallsUnderWayLeaveMemory`, which failed without the fix. On a real node, `go test ./test/requests -run NeedsManyLarge -scans 1000` now peaks at 370 MiB.
