# SI1: a link stays shunned for good

Status: fixed. No release had it.

Found by the simulator, in seeds 15,000,000,624 and 15,000,000,961. A node found a link lossy, and its replica then never caught up, long after the network had healed.

**Cause.** Only reports of packets that had arrived could clear the verdict. The transport reports only on far peers. In the seeds, an address led to another machine for a while. A peer that moves nearer would do the same.

**Fix.** A verdict lapses 5 s after the last report.

**Tests.** Those seeds, and `TestALinkThatIsNoLongerMeteredIsNotLossyForGood`.
