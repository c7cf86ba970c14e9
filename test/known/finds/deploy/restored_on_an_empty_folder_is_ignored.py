"""--restored does nothing on an empty folder, so the one copy that is left never elects.

All three disks are lost, and there is a copy of n0's alone. All three nodes start with --restored, two of them on
empty folders.

Right (docs/recovery.md): once every other voter has answered, "--restored counts as a vouch". Only voters that
"have no data and were not started with --restored" need a `vouch`. Wrong: no leader for 25 s. With --control the
two empty nodes are restarted once they have joined, with the same flag and still no replica's data."""

import shutil
import time

from lib.rig import CONTROL, Cluster, forget_witness, main, within


def scenario(binary):
    c = Cluster(binary, flags=["--shards", "1"], secure=False).found("--partitions", "2")
    c.must("provider", "set", "hotels", "--late-call-bound", "1s")
    token = c.book("trip")
    time.sleep(1)
    c.stop()
    for n in c.nodes:
        forget_witness(n)
    for n in c.nodes[1:]:
        shutil.rmtree(n.data)
    c.start(flags=["--restored"])
    if CONTROL:
        time.sleep(4)
        c.stop(*c.nodes[1:])
        c.start(*c.nodes[1:], flags=["--restored"])
    if not within(25, lambda: token in str(c.call("ListEffects", task="trip", timeout=2)), 1):
        print(c.cli("status").out)
        return "every node was started with --restored and runs, and yet the task cannot be read"


main(scenario)
