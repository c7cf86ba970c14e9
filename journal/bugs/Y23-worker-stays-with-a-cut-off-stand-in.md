# Y23: a worker stays with a stand-in on the small side of a split

Status: open.

A tester (a model) found it while trying to break the fix of [N1](N1-one-partition-stops-all-checks.md), which caused it. A claim in a whole partition got no check in 45 s.

If any partition has its majority on the small side, it stands in for the queue there. Empty polls then succeed, so the Go SDK never looks for another node.
No fix was tried. A stand-in could answer an empty poll with `unavailable` now and then. The fix of N1 stays, since without it any partition that lost its majority stopped all of a provider's checks.

Test: `test/known/run.py Y23`.
