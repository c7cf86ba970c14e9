"""With one replica, a recovery leaves a partition's only copy on a node that the directory has removed.

Three nodes, and --replicas 1. The disks of the two that do not hold the directory are copied. One of them is
removed, so some of its partitions move to the other. Both get their copies back, and start with --restored.

Right (docs/recovery.md, When the directory goes back): the directory is told where those partitions really are.
Wrong: the removed node keeps the only copy, nobody heeds it, and the partitions never serve. With --control the
node is only drained."""

import shutil
import signal
import time

from lib.rig import CONTROL, Cluster, forget_witness, main, need, within


def scenario(binary):
    c = Cluster(binary, "abc", flags=["--shards", "1"]).found("--partitions", "6", "--replicas", "1")
    time.sleep(1)
    status = c.call("Admin/Status")
    name = next(n["member"]["name"] for n in status["nodes"] if n["member"]["id"] == status["directory"]["leader"])
    keeper = next(n for n in c.nodes if n.name == name)
    restored = [n for n in c.nodes if n is not keeper]
    c.stop(*restored, by=signal.SIGKILL)
    for n in restored:
        shutil.copytree(n.data, f"{n.data}-copy")
    c.start(*restored)
    c.whole()
    need(
        c.cli("drain" if CONTROL else "remove", restored[0].name, "--timeout", "30s", at=keeper).code == 0,
        "the node did not leave",
    )
    time.sleep(2)
    c.stop(*restored, by=signal.SIGKILL)
    for n in restored:
        shutil.rmtree(n.data)
        shutil.move(f"{n.data}-copy", n.data)
        forget_witness(n)
    c.start(*restored, flags=["--restored"])
    if not within(35, lambda: c.call("Admin/Status", at=keeper).get("serving"), 1):
        print(c.cli("status", at=keeper).out)
        return "a partition has had no leader for 35 s, though a running node has its data"


main(scenario)
