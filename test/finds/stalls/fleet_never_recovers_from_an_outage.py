#!/usr/bin/env python3
"""QC7. Go workers with leases of 2 s carry their load on half a core. The nodes are then down for 75 s, and the jobs pile up.

Demands that 60 to 90 s after the nodes are back, the workers commit at least three quarters of what they did before.
With --control the nodes stay up. It needs three cores."""

import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).with_name("lib")))
from rig import CONTROL, Cluster, main, say, wait_for

COMMITS, EXPIRIES = 'operations_total{method="Commit",outcome="ok"}', "lease_expiries_total"


def rates(c, seconds):
    """Commits and expiries a second, and how many of 12 new tasks a fresh client gets done."""
    began, before = time.monotonic(), (c.total(COMMITS), c.total(EXPIRIES))
    time.sleep(seconds)
    served = c.probe()[0]
    commits, expiries = (
        int((c.total(name) - was) / (time.monotonic() - began))
        for name, was in zip((COMMITS, EXPIRIES), before, strict=False)
    )
    say(
        f"{commits} commits and {expiries} expired leases a second; {c.total('attempts_live')} attempts live;",
        f"{c.total('overloaded')} nodes overloaded; a fresh client is served {served} times of 12",
    )
    return commits, expiries, served


def run():
    *node_cores, core = map(str, sorted(os.sched_getaffinity(0)))
    with Cluster(["--memory", "2GiB"], secure=True, cpus=[",".join(node_cores)] * 3) as c:
        workload = json.loads(Path("workloads/whole-trips.json").read_text()) | {
            "duration_s": 600,
            "events": [],
            "effects_per_s": 1200,
        }
        (c.folder / "workload.json").write_text(json.dumps(workload))
        workers = c.spawn(
            [c.program("wayfarer", "./cmd/wayfarer"), "run", c.folder / "workload.json", "--addr", c.addrs()],
            "workers",
            core,
            c.client_env | {"GOMAXPROCS": "4"},
        )
        wait_for(lambda: c.total(COMMITS) > 100, "the load", 90)
        for _ in range(3):
            c.spawn([sys.executable, "-c", "while True: pass"], "neighbours", core)
        time.sleep(8)
        calm = rates(c, 10)[0]
        if calm < 1200:
            raise RuntimeError("this machine cannot carry the load even without a fault")
        if not CONTROL:
            for n in range(3):
                c.stop(n)
            time.sleep(75)
            for n in range(3):
                c.start(n)
            wait_for(lambda: all(map(c.whole, range(3))), "the nodes")
            say("the nodes are back")
        commits, expiries, served = (
            sum(each) // 3 for each in zip(*[rates(c, 10) for _ in range(9)][-3:], strict=False)
        )
        if workers.poll() is not None:
            raise RuntimeError(c.log("workers")[-500:])
        return commits < calm * 3 / 4, (
            f"{calm} commits a second at first, and {commits} at the end, with {expiries} expired leases a second; "
            f"a fresh client is served {served} times of 12"
        )


main(run)
