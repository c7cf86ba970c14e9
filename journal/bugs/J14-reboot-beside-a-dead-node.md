# J14: A reboot while another node is down stops their partitions

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. The witness is gone after a reboot or in a new pod, so the node cannot tell its
disk from an old copy. Two sound nodes of three then serve nothing until the third returns, or an operator vouches.

No fix was tried. After a crash none is safe. At a clean stop the node could leave its witness with its peers.

[reboot_beside_a_dead_node_stops_all.py](../../test/known/finds/admitted/reboot_beside_a_dead_node_stops_all.py) shows it on real nodes. It stops the node cleanly, and
passes with no reboot.
