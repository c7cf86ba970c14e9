# A Begin whose answer comes late

With 2 s leases and one starved node, healthy attempts were fenced before their call. A lease runs from the grant, and a client cannot renew
it until the answer has told it the epoch.

To show it, a throwaway test delayed all that one of three nodes sent to a Go client, by a time that rose to 2.5 s, while about 3,400
one-effect steps were started in 12 s. The machine had 32 cores and a load of 140 to 230.

| Client | Steps that ended as fenced |
| --- | --- |
| As it was | 798 |
| Renews at once after an answer that took half a lease, and begins again if that is fenced | 895 |
| The same, through another node | 26, 0, 65 |
| The same, and once more if that renewal is slow too | 3, 0, 1 |

The guess that beginning again would be enough was wrong: the second Begin went to the same node. In the third row's failures the renewal
itself took 2.5 s, so the "other" node had been the slow one. The last row's few were not traced.

An attempt that was lost in this way has done nothing, so a new one is safe. It never takes over, since a successor may have fenced the first on
purpose. After three such tries the caller gets the refusal. None of this helps if the leader is slow by every path.

The Go SDK has since handed the first renewal to its ordinary renewer, which tries another node first and then alternates. The table was not measured again.
