# J14: A reboot while another node is down stops their partitions

Status: open without `--witness`, and fixed [with it](../../lasting-witness.md). The three runs below show that no fix can do without a second disk. There is a way out that needs no hold.

The project's own journal or manual admitted this, and a model that read them listed it. The witness is gone after a reboot or in a new pod, so the node cannot tell its
disk from an old copy. Two sound nodes of three then serve nothing until the third returns, or an operator vouches.

After a crash no fix is safe. For a clean stop I worked through one on paper: A leaves its witness with B and C, and either may then vouch for a disk that matches it.

That can lose writes. A is stopped and copied, starts again while B is cut off, and acknowledges a write with C. Then C dies and A's copy is put back. B still has the note, the copy matches it, and A and B serve without the write.
To be safe, A would have to withdraw the note from every peer before it takes part again. That needs all of them to answer, which is this outage again. If only B had a note, A could not restart while B is down, which it can today.

A note for one use, left only with the one peer that is up, would pass that example. But it only moves the outage. In all three of these runs, C is down, A stops cleanly, and its disk is imaged.

1. A reboots. A and B should serve.
2. B is cut off or stopped, C returns, and A starts with no reboot. A and C should serve, and today they do.
3. After run 2, C dies, B returns, and A boots from the image. A and B must not serve, since they lack that run's writes.

A and B cannot tell run 3 from run 1. So any safe design waits in run 1 or in run 2. With the note it is run 2, which includes a cluster that is stopped node by node, and started with one node missing.
Leaving the note only after C has been silent for minutes would make that rarer than today's outage. That has not been tried.

**The attempt.** I then built [the note for one use](../../attempts/J14-note.patch), and ran all three on real nodes. Runs 2 and 3 are `test/finds/admitted/clean_stop_beside_a_dead_node.py`.

| Build | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| As it is | **Waits** | Serves | Waits, rightly |
| A must take its note back from B before it takes part | Serves | **Waits** | Not reached |
| With no reboot, A takes part at once | Serves | Serves | **Loses a booking, and grants it again** |

The second stops a majority in which no node has rebooted, so it trades this bug for another of its kind. The third is worse. Neither was kept.

**The way out.** An empty node under the lost one's name and addresses answers for it. A tester (a model) measured 0.9 s until the partitions served, and 24 of 24 open claims committed. After torn writes 35 of 36 served,
and one was held. That is as safe as trusting the two disks, and a copied folder is now [noticed](../J32-two-copies-go-back-across-a-reboot.md). Waiting, `remove` and a node under a new name do not help.
`vouch` fences every attempt, and the next reboot stops the cluster again. Five replicas serve through one reboot beside a dead node, but not after a power cut of all.

`status`, `vouch --help` and the manual now name it. Test: `TestAnEmptyNodeInALostOnesPlaceLetsARebootedNodeServeWithNoHold`.

**With a lasting witness,** run 1 and run 2 serve, and run 3 waits. Tests: `TestAWitness...` in the simulator, `test/cluster/witness_linux_test.go`, and `second_fault.py`, `power_cut.py` and `rolled_back.py` in `test/failures`.

**Still open without one.** Two sound nodes of three serve nothing until an operator acts. After a power cut of all, one dead node does the same. The trigger: A node reboots, or its pod is replaced, while another is down. `test/finds/admitted/reboot_beside_a_dead_node_stops_all.py` shows it.
