# SC22: A relay dialled a node to check its flags

Status: fixed.

A relay that was starting could open a stream to a node with no key, and close it at once. That harmed no worker, but CI's count of a node's streams then found two.

**Cause.** The relay checked its options by making an uplink and closing it. On a busy machine the uplink connected first.

**Fix.** It checks the options without an uplink.

**Test.** `TestWorkersBehindARelayShareOneStreamToEachLeader`, unchanged. With the race detector on busy cores it failed 33 of 329 runs before the fix, and RESULT after it.
