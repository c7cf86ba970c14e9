# Z201: an outage counts while two nodes wait for the third

Status: fixed.

A tester (a model) found it. After a power cut two nodes booted at once, and the third 50 s later. Nothing was served meanwhile, yet every unpaid trip was then cancelled and every closed task erased.

**Cause.** A node counted time whenever it heard half of its neighbours.

**Fix.** Periods go by the partition's [record of the time served](../time-served.md), which only a serving leader moves on.

**Test.** `TestNodesThatWaitForALatePeerCountNoTime`.
