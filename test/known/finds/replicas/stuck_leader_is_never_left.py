"""Six nodes. A trip has 1,200 rooms with receipts of 2 KB, so that its older records are on disk only. The disk of
its partition's leader hangs: no read, write or sync returns. A client lists the trip's effects, which reads the disk
on that node's shard, and holds it up for good. The partition's two other replicas elect a new leader after 1.5 s, as
recovery.md says. Needs strace, to hold the disk's calls.

Right (C18, O4; recovery.md: "A shard is held up, but its node still answers ... they elect as for a silent node"):
within 30 s the trip can be written at all five healthy nodes. --control freezes the whole node in place of its
disk."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import stuck
from case import Lab, Refused, new_id, play, say, within
from harness import together


def scenario(binary):
    with Lab(binary, racks="abcabc", flags=["--shards", "1"]) as cluster:
        sick = stuck.large_trip(cluster)
        healthy = [n for n in cluster.nodes if n is not sick]
        stuck.hang(cluster, sick)

        def fails(node):
            try:
                cluster.api(nodes=[node]).once("Begin", task="trip", step=new_id(), attempt_id=new_id())
            except Refused as refusal:
                return f"{node.name} ({refusal.message[:41]})"

        def failing():
            return list(filter(None, together(fails, healthy)))

        if within(30, lambda: not failing()):
            return []
        left = failing()
        assert len(left) < len(healthy), "the partition has no new leader"
        say("status at", healthy[-1].name, "exits with", cluster.cli("status", "--addr", healthy[-1].addr)[0])
        return [
            (
                f"30 s after the partition has a new leader, {len(left)} of 5 healthy nodes still fail its "
                f"writes: {', '.join(left)}"
            )
        ]


play(scenario)
