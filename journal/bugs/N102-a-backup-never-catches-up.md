# N102: a backup that has fallen behind never catches up

Status: fixed.

A tester (a model) found it in 0.6.0, on a link with twice the bandwidth that the backup needed. Every partition read 1 MiB at once, and dropped a page that was still arriving after 1 s.

**Fix.** Eight pages go at once, and only silence counts; see [bulk-data.md](../bulk-data.md).

Test: `TestPagesThatAreStillArrivingAreAwaitedAFewAtATime`.
