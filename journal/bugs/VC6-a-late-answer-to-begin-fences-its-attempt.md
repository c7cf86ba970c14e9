# VC6: a late answer to Begin fences its attempt

Status: fixed where the cluster is the cause. The rest is a limit.

A model reviewer found it in the manual of 0.7.0. In a failover under overload, the answer to a `Begin` can take longer than its lease. A healthy attempt is then fenced before it starts.

**Cause.** A leader spared leases only for an overload of its own. But the answer may wait at another node, or die with the last leader, while this one is quite well.
The first guess was to start the lease at the answer. It already starts at the commit, when the leader sends that answer.

**Fix.** For 6 s after any node's word that it is overloaded, or that it stalls under load, a lease may overrun by 5 s, unless a request waits on its task (`leases/backlogs.go`).

**Cost.** A dead attempt for which nobody waits is noticed up to 5 s later, until about 36 s after an overload.

**Tests.** `TestAGrantThatDiesWithAnOverloadedLeaderOutlastsItsLease` and `TestALeaseOverrunsALittleWhileAnotherNodeMayHoldItsAnswerUp`.

**The limit.** In one run a healthy cluster's answer is delayed in the worker's network. In another the worker gets it and dies. The nodes see the same, and the second lease must end. Such an attempt has made no call, so its step is safe to begin again.
