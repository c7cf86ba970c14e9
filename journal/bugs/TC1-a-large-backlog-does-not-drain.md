# TC1: the backlog of a provider's long outage does not drain

Status: fixed.

A model that wrote none of 0.9.0 found it, in [two runs](../provider-outage.md) on three nodes of one core and 800 MiB.

A provider with 40% of the calls failed every request for 210 s. About 85,000 claims fell in doubt, and new tasks were refused.
After its return some 12,000 were resolved. Then commits fell to nothing, and stayed there after the load had ended.

**Cause.** Nothing bounded the attempts that waited for one provider. And each refused step came back every 1 to 3 s, so the retries grew with the backlog until the checks got no turn.

**Fix.** A partition [pauses](../../docs/providers.md#outages) a failing provider's new claims, and steps that must wait long are given back. Times to retry now come from a waitlist, so a larger backlog makes no more requests.

**Test.** `TestAnOutageLeavesFewClaimsInDoubtAndItsBacklogEnds`, `TestALargerBacklogComesBackNoFaster`, the simulator's ferry, and the conformance scenarios in `outages.txt`.
