# VC13: workers in a site that loses packets lose their leases

Status: limit.

A model that read the manual and the journal of 0.7.0 listed it. [The measurements](../lossy-links.md) are for losses of 5 to 15%.

**Why no fix is possible.** If no renewal arrives for a whole lease, the other sites see what they would see of a dead worker, whose lease must end. No wrong answer follows.
That does not show that today's rate of lost leases is the least possible. Lowering it is work on speed.
