# Z11: comparing JSON requests holds up a shard for seconds

Status: fixed.

A tester (a model) found it in 0.3.0. One retried group of 100 requests of 55 KB changed leaders, and other tasks waited 10 s.

The comparison by value, which 0.3.0 added, parsed both requests each time, with about 170,000 allocations. A request is now read once into a digest by a small scanner, and
each partition keeps up to 512 digests.

Test: `TestComparingLargeRequestsAllocatesLittleAndReadsEachOnce` in `internal/server/ledger`.
