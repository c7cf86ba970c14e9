"""Holds a leader's shard up for good, with a disk that hangs and one ordinary read."""

import contextlib
import os
import subprocess
import threading
import time

from case import CONTROL, Refused, holders, new_id, say
from fleet import room
from harness import together

DISK_CALLS = "pread64,pwrite64,fdatasync,fsync"


def large_trip(cluster):
    """Makes the task "trip", whose older records are on disk only, and returns the node that leads it."""
    api = cluster.found(partitions=12)
    together(
        lambda i: api.book(api.begin("trip").attempt, room(f"guest {i}"), receipt=os.urandom(2000), finish=True),
        range(1200),
        8,
    )
    time.sleep(3)
    cluster.stop()  # It stands for the time that takes old records out of the caches.
    cluster.start()
    cluster.await_whole()
    cluster.await_calm()
    api = cluster.api()
    for node in cluster.nodes:
        api.call("Begin", at=node.addr, task="trip", step=new_id(), attempt_id=new_id(), lease_ms=600_000)
    status = cluster.status()
    (partition,) = [p for p in status.partitions if any(int(r.live_attempts or 0) for r in p.replicas)]
    (leader,) = [
        n
        for n in cluster.nodes
        if any(m.member.name == n.name and m.member.id == partition.leader for m in status.nodes)
    ]
    say(
        f"partition {partition.partition} is on",
        *[n.name for n in holders(cluster, partition.partition)],
        "and led by",
        leader.name,
    )
    return leader


def hang(cluster, node):
    """No read, write or sync of the node's returns, and a client lists the trip's effects. The control freezes the
    whole node."""
    if CONTROL:
        cluster.pause(node)
    else:
        tracer = subprocess.Popen(
            [
                "strace",
                "-f",
                "-p",
                str(node.pid),
                "-o",
                os.devnull,
                "-e",
                f"trace={DISK_CALLS}",
                "-e",
                f"inject={DISK_CALLS}:delay_enter=600s",
            ],
            stderr=subprocess.PIPE,
            text=True,
        )
        cluster.children.insert(0, tracer)  # It must end before its node.
        assert "attached" in tracer.stderr.readline()

    def read():
        with contextlib.suppress(Refused):
            cluster.api(nodes=[node], timeout=100).once("ListEffects", task="trip")

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    time.sleep(3)
    say("the read", "waits" if reader.is_alive() else "has ended")
