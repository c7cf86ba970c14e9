# J14: A reboot while another node is down stops their partitions

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. The witness is gone after a reboot or in a new pod, so the node cannot tell its
disk from an old copy. Two sound nodes of three then serve nothing until the third returns, or an operator vouches.

After a crash no fix is safe. For a clean stop I worked through one on paper, and built nothing: A leaves its witness with B and C, and either may then vouch for a disk that matches it.

That can lose writes. A is stopped and copied, starts again while B is cut off, and acknowledges a write with C. Then C dies and A's copy is put back. B still has the note, the copy matches it, and A and B serve without the write.
To be safe, A would have to withdraw the note from every peer before it takes part again. That needs all of them to answer, which is this outage again. If only B had a note, A could not restart while B is down, which it can today.

[reboot_beside_a_dead_node_stops_all.py](../../test/known/finds/admitted/reboot_beside_a_dead_node_stops_all.py) shows it on real nodes. It stops the node cleanly, and
passes with no reboot.
