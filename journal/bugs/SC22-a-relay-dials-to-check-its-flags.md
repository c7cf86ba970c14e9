# SC22: A relay dialled a node to check its flags

Status: fixed.

A relay that was starting could open a stream to a node with no key, and close it at once. That harmed no worker, but CI's count of a node's streams then found two.

**Cause.** The relay checked its options by making an uplink and closing it. On a busy machine the uplink connected first.

**Fix.** It checks the options without an uplink.

**Test.** `TestWorkersBehindARelayShareOneStreamToEachLeader`. With the race detector on busy cores it counted two streams in 33 of 329 runs before the fix, and in none of 274 after it.

Three of those 274 failed otherwise, by a fault of the test. Its fake nodes answered a read for another leader without `served_by`, so the relay could learn a wrong route for good. They now name the leader, and 359 of 359 runs passed. The test's checks are as they were.
