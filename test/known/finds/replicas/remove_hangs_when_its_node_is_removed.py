"""Six nodes. Two are removed at once, as operations.md allows, and both commands are given the same --addr, that of
n0. n0 is one of the two, and is empty first.

Right: once n3 holds nothing, `remove n3` ends within 30 s: it removes n3, or fails and says that n0 is no member. It
waits for its whole timeout of an hour instead. --control gives both commands the address of n2."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from case import CONTROL, Lab, eventually, groups, play, say, within


def scenario(binary):
    with Lab(binary, racks="abcabc", flags=["--shards", "1"]) as cluster:
        cluster.found(partitions=24)
        n0, _, n2, *_ = cluster.nodes
        addr = (n2 if CONTROL else n0).addr
        assert cluster.cli("drain", "n0", "--addr", addr, seconds=60)[0] == 0
        second = subprocess.Popen(
            [binary, "remove", "n3", "--addr", addr], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        cluster.children.append(second)
        say(second.stdout.readline().strip())
        code, text = cluster.cli("remove", "n0", "--addr", addr)
        assert code == 0, text

        def empty():
            status = cluster.status(n2)
            ids = [node.member.id for node in status.nodes if node.member.name == "n3"]
            return status.serving and not any(r.node in ids for group in groups(status) for r in group.replicas)

        eventually(empty, "n3 to hold nothing", 90)
        if within(30, lambda: second.poll() is not None):
            say(f"remove n3 exited with {second.returncode}:", second.stdout.read().splitlines()[-1])
            return []
        return ["n3 has held nothing for 30 s, and `remove n3` has neither removed it nor said anything"]


play(scenario)
