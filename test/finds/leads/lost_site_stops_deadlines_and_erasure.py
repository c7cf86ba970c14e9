#!/usr/bin/env python3
"""Frankfurt has two nodes and leads. Paris and Oslo have one each. Frankfurt is lost, and the others serve every partition.

New rooms must be paid within 3 s, and tasks are closed with a retention of 3 s. Both must take effect a few seconds later.
--seven: the sites have 3, 2 and 2 nodes. --control: Oslo is lost instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, main

SITES = ["frankfurt"] + ["frankfurt", "paris", "oslo"] * (2 if "--seven" in sys.argv else 1)
WAIT = 90 if "--seven" in sys.argv else 160


def story(lab):
    c = Cluster(lab, "n", len(SITES), sites=SITES).init(partitions=24).shop()
    c.cli("lead", "frankfurt", "paris")
    time.sleep(5)
    lost = [i for i, site in enumerate(SITES) if site == ("oslo" if CONTROL else "frankfurt")]
    c.kill(*lost)
    c.addrs = [addr for i, addr in enumerate(c.addrs) if i not in lost]
    time.sleep(5)
    trips, closed = [f"trip-{n}" for n in range(20)], [f"closed-{n}" for n in range(20)]
    for trip, task in zip(trips, closed, strict=False):
        c.book(trip)
        c.must_pay(trip, 3)
        c.book(task)
        c.call("Review/CloseTask", {"task": task, "retentionMs": 3000})
    due = time.monotonic() + 3
    while (trips or closed) and time.monotonic() < due + WAIT:
        time.sleep(2)
        trips, closed = [t for t in trips if not c.closure(t)], [t for t in closed if not c.erased(t)]
    late, listed = (
        time.monotonic() - due,
        sum(bool(c.call("Ledger/GetTask", {"task": t}).get("overdue")) for t in trips),
    )
    c.book("still-serving")
    print(f"waited {late:.0f} s past the last deadline")
    if trips or closed:
        return f"{late:.0f} s late, on a serving cluster, {len(trips)} of 20 unpaid rooms stand ({listed} listed), and {len(closed)} of 20 tasks are not erased"


main(story)
