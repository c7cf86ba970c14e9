"""Three nodes, and one worker with the Go SDK's defaults and all three addresses. It has 24 steps running. The disk
of one node hangs: no read, write or sync returns. Someone lists the effects of a large trip, which reads the disk on
that node's shard, and holds it up for good. The two other nodes elect new leaders after 1.5 s, and `status` says
that every partition serves. 15 s after the fault the worker finishes its 24 steps, and runs 24 new ones. Needs
strace, to hold the disk's calls.

Right: no running step is fenced, and all 48 are done within 20 s. --control freezes the whole node in place of its
disk."""

import json
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import stuck
from case import Lab, play, say


def scenario(binary):
    program = binary.parent / "agents"
    subprocess.run(
        ["go", "build", "-o", program, Path(__file__).resolve().parent / "lib" / "agents" / "main.go"], check=True
    )
    with Lab(binary, flags=["--shards", "1"]) as cluster:
        sick = stuck.large_trip(cluster)
        healthy = next(n for n in cluster.nodes if n is not sick)
        worker = subprocess.Popen(
            [program, ",".join(cluster.addrs)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        cluster.children.append(worker)
        assert worker.stdout.readline() == "ready\n"
        stuck.hang(cluster, sick)
        time.sleep(12)
        assert cluster.status(healthy).serving, "the two other nodes have not taken over"
        say(f"status at {healthy.name}: every partition serves")
        counts = json.loads(worker.communicate("go\n", timeout=40)[0])
        say(counts)
        return [f"{count} of 24 {kind}" for kind, count in counts.items() if not kind.endswith("steps done")]


play(scenario)
