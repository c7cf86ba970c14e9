# J14: A reboot while another node is down stops their partitions

Status: open in part, as the last paragraph says. Before that: a limit, with a way out that needs no hold.

The project's own journal or manual admitted this, and a model that read them listed it. The witness is gone after a reboot or in a new pod, so the node cannot tell its
disk from an old copy. Two sound nodes of three then serve nothing until the third returns, or an operator vouches.

After a crash no fix is safe. For a clean stop I worked through one on paper, and built nothing: A leaves its witness with B and C, and either may then vouch for a disk that matches it.

That can lose writes. A is stopped and copied, starts again while B is cut off, and acknowledges a write with C. Then C dies and A's copy is put back. B still has the note, the copy matches it, and A and B serve without the write.
To be safe, A would have to withdraw the note from every peer before it takes part again. That needs all of them to answer, which is this outage again. If only B had a note, A could not restart while B is down, which it can today.

A note for one use, left only with the one peer that is up, would pass that example. It would be one more mechanism in recovery, for clean stops alone, and was not built.

**The way out.** An empty node under the lost one's name and addresses answers for it. A tester (a model) measured 0.9 s until the partitions served, and 24 of 24 open claims committed. After torn writes 35 of 36 served,
and one was held. That is as safe as trusting the two disks, and a copied folder is now [noticed](J32-two-copies-go-back-across-a-reboot.md). Waiting, `remove` and a node under a new name do not help.
`vouch` fences every attempt, and the next reboot stops the cluster again. Five replicas do not help either.

`status`, `vouch --help` and the manual now name it. Test: `TestAnEmptyNodeInALostOnesPlaceLetsARebootedNodeServeWithNoHold`.

**Still open.** Two sound nodes of three serve nothing until an operator acts. After a power cut of all, one dead node does the same. The trigger: A node reboots, or its pod is replaced, while another is down. It has no failing test yet.
