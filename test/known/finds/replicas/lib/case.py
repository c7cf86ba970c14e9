"""What the finds share: the lab of checks/blackbox, --control, and the exit codes 0 (right), 1 (the bug) and 2 (the
rig broke)."""

import os
import shutil
import signal
import sys
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "checks" / "blackbox"))
import fleet
import lab
from harness import Broken, Refused, eventually, new_id, now  # noqa: F401
from lab import Lab  # noqa: F401

CONTROL = "--control" in sys.argv


def say(*words):
    print(f"[{now() - BEGAN:5.1f}]", *words, flush=True)


def within(seconds, probe):
    """The probe's first true result in that time, or None."""
    deadline = now() + seconds
    while not (result := probe()) and now() < deadline:
        time.sleep(0.2)
    return result or None


def groups(status):
    return [status.directory, *status.partitions] if status.directory else []


def holders(cluster, partition, status=None):
    """The nodes that hold a group. The directory is 0."""
    status = status or cluster.status()
    names = {node.member.id: node.member.name for node in status.nodes}
    held = [names.get(replica.node) for replica in groups(status)[partition].replicas]
    return [node for name in held for node in cluster.nodes if node.name == name]


def settled(cluster, node=None):
    status = cluster.status(node)
    return status.serving and all(
        not group.moving_to and all(r.role in ("leader", "follower") and not r.waits_for for r in group.replicas)
        for group in groups(status)
    )


def wipe(cluster, node):
    shutil.rmtree(node.data)
    cluster.reboot(node)


def play(scenario):
    """scenario(binary) returns a list of what was wrong. An exception is the rig's."""

    def stop(*_):
        raise KeyboardInterrupt("out of time, or told to stop")

    for number in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(number, stop)
    signal.alarm(230)
    try:
        with lab.product() as binary:
            try:
                wrong = scenario(binary)
            finally:
                signal.alarm(0)
                while fleet.FLEETS:
                    fleet.FLEETS.pop().__exit__()
        code, verdict = (1, "BUG: " + "; ".join(wrong)) if wrong else (0, "RIGHT")
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        code, verdict = 2, f"RIG BROKE: {error!r}"
    sys.stderr.flush()
    print(verdict, flush=True)
    os._exit(code)


BEGAN = now()
