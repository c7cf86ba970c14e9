# VC7: a large fleet may collapse

Status: open for saturated nodes, where it did not show at a small size. The collapse of a saturated worker is [fixed in all three SDKs](../L204-workers-do-not-recover.md).

A model reviewer found it by reading the manual and the journal of 0.7.0. A large fleet collapses: to 90 effects a second a node in a trial with 60,000 dials, and to 325 in one run of 0.6.0, which fenced 207,371. Nothing shows that 0.7.0 cannot.

**Trigger.** Many dials or 200,000 live attempts on saturated nodes. A restart of 300 nodes dials every pair, and is untried.

**The reviewer's view.** Bug if it recurs: a lead, not seen in the released code.

**What was tried.** On three cores, `bench/stalls` carried 400,000 tasks at once in 23.5 s, against 20.3 s from 2,000 callers, and fenced none (`flood`). It served all of 5,000 connections (`keep-alive`).
One way for a crowd to starve a node was found and fixed as [VC9](VC9-a-start-after-an-overload-is-slow.md). Neither 60,000 dials with TLS nor 300 nodes were tried. No test fails.
