# TC1: the backlog of a provider's long outage does not drain

Status: open. It has no expected failure yet.

A model that wrote none of 0.9.0 found it, in [two runs](../provider-outage.md) on three nodes of one core and 800 MiB.

A provider with 40% of the calls failed every request for 210 s, at 2,000 and at 4,000 effects a second. About 85,000 claims fell in doubt, and new tasks were refused.
After its return some 12,000 were resolved. Then commits fell to nothing, and stayed there after the load had ended. No wrong answer was seen, but neither run reached its audit.

**Cause, in part.** The refused steps retry every 1 to 3 s for as long as they wait, and the waiting attempts ask again and again. That fills the nodes' CPU and memory, so the checks and findings that would end it get no turn.

**Next.** Limit each provider's claims in doubt. Let a refused caller's pause grow with its wait. Keep room at a node's door for `PollChores` and `Settle`. None has been tried.
