#!/usr/bin/env python3
"""Rooms must be paid within 60 s, and closed tasks are kept for 60 s. After 40 s a node joins, whose clock is a year behind until it is set.

No node fails, so the deadlines and erasures must come on time. One join is enough if the node counts before it hears a peer. That is a
race, so six join in turn, with one wrong clock at a time. --control: their clocks are right. Needs cc.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, main


def story(lab):
    c = Cluster(lab, "n").init(partitions=8).shop()
    trips, closed = [f"trip-{n}" for n in range(20)], [f"closed-{n}" for n in range(20)]
    for trip, task in zip(trips, closed, strict=False):
        c.book(trip)
        c.must_pay(trip, 60)
        c.book(task)
        c.call("Review/CloseTask", {"task": task, "retentionMs": 60000})
    due = time.monotonic() + 60
    time.sleep(40)
    for n in range(3, 9):
        lab.clock(f"n{n}", 0 if CONTROL else -365 * 86400)
        c.addrs.append(f"127.0.0.1:{lab.port()}")
        c.start(n)
        time.sleep(2.5)
        lab.clock(f"n{n}")
    time.sleep(due + 25 - time.monotonic())
    standing, kept = [t for t in trips if not c.closure(t)], [t for t in closed if not c.erased(t)]
    while not all(map(c.closure, standing)) and time.monotonic() < due + 90:
        time.sleep(1)
    print(
        *[line for line in lab.log("n3").splitlines() if "clock" in line],
        c.cli("task", "history", (standing or trips)[0]).stdout,
        sep="\n",
    )
    if standing or kept:
        return f"25 s late, {len(standing)} of 20 unpaid rooms stood and {len(kept)} of 20 tasks were not erased; the rooms went {time.monotonic() - due:.0f} s late"


main(story)
