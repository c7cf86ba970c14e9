# OC3: closing a failed store freed a memtable under a commit

Status: fixed. 0.8.0 has the same code.

A test of released folders crashed with SIGSEGV, in a run by the outside checker. A compaction had met damage during a commit. That failure ends the commit for its caller, which closes the store to open it again.
But Pebble was still filling the memtable, which is outside Go's heap. The node crashed. If that memory had been reused, the write could have gone into the next store.

**Fix.** `Close` waits for writes that were abandoned. If one never ends, it gives up after 5 s as before, and leaves the store open.

**Test.** `TestCloseWaitsForACommitThatAFailureHasAbandoned`, which had the same crash.
