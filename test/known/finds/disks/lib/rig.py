"""What the finds share: the lab of checks/blackbox, wrong clocks for single nodes, --control,
and the exit codes 0 (right), 1 (the bug) and 2 (the rig broke, or the machine lacks something)."""

import contextlib
import mmap
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import time
import traceback
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[2] / "checks" / "blackbox"))
import fleet
import harness
import lab
from fleet import granted, room, why  # noqa: F401
from harness import Broken, Msg, Refused, check, eventually, new_id, now  # noqa: F401

CONTROL, BEGAN = "--control" in sys.argv, now()


def say(*words):
    print(f"[{now() - BEGAN:5.1f}]", *words, flush=True)


def within(seconds, probe):
    """The probe's first true result in that time, or None."""
    deadline = now() + seconds
    while not (result := probe()) and now() < deadline:
        time.sleep(0.1)
    return result or None


def built(binary, name, source):
    """A helper program, built beside the product unless it is there."""
    program = binary.parent / name
    if not program.exists():
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", program, source], check=True)
    return program


def free_ports(count=50):
    """As harness.free_ports, but a block may be used again at once."""
    for base in random.sample(harness.PORTS[::count], len(harness.PORTS) // count):
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(base, base + count):
                probe = held.enter_context(socket.socket())
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, port > base)
                probe.bind(("127.0.0.1", port))
            return base
    raise Broken(f"no free ports in {harness.PORTS}")


harness.free_ports = free_ports


def groups(status):
    return [status.directory, *status.partitions] if status.directory else []


class Cluster(lab.Lab):
    def settled(self, node=None):
        status = self.status(node)
        return status.serving and all(
            not g.moving_to and all(r.role in ("leader", "follower") and not r.waits_for for r in g.replicas)
            for g in groups(status)
        )

    def exited(self):
        return [n for n in self.nodes if self.exit_code(n) is not None]

    def show(self, node=None):
        print(self.cli("status", "--addr", (node or self.nodes[0]).addr)[1][:5000], flush=True)


class Clocked(Cluster):
    """Each node has clocks of its own, through clock_shim.c. The machine's clock is never changed."""

    def __init__(self, binary, **how):
        self.dials = {}
        super().__init__(binary, **how)

    def clock(self, node, wall=0.0, mono=None):
        """Puts the node's wall clock that many seconds ahead, and its monotonic clock."""
        if node.name not in self.dials:
            path = self.folder / f"{node.name}.clock"
            path.write_bytes(bytes(16))
            with open(path, "r+b") as file:
                self.dials[node.name] = mmap.mmap(file.fileno(), 16)
        if wall is not None:
            struct.pack_into("q", self.dials[node.name], 0, int(wall * 1e9))
        if mono is not None:
            struct.pack_into("q", self.dials[node.name], 8, int(mono * 1e9))

    def start(self, *nodes, **how):
        shim = built(self.binary, "clock_shim.so", HERE / "clock_shim.c")
        for node in nodes or self.nodes:
            self.clock(node, None)
            super().start(
                node, wrapper=["env", f"LD_PRELOAD={shim}", f"CLOCK_DIAL={self.folder / node.name}.clock"], **how
            )


def play(scenario, seconds=270):
    """scenario(binary) returns a list of what was wrong. An exception is the rig's."""

    def stop(*_):
        raise KeyboardInterrupt("out of time, or told to stop")

    for number in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(number, stop)
    signal.alarm(seconds)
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


DAY = 86400


def close_some(api, count=60):
    tasks = [f"trip-{i}" for i in range(count)]
    for task in tasks:
        api.book(api.begin(task).attempt, room("a"), finish=True)
        api.call("Review/CloseTask", task=task, retention_ms=str(7 * DAY * 1000))
    time.sleep(2.5)  # Until the stores show them.
    return tasks


def erased(api, tasks):
    """Those of which only a tombstone is left."""
    return [task for task in tasks if why(api.answer("ListEffects", task=task)) == "CLOSED"]
