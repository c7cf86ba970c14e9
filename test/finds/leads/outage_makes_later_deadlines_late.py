#!/usr/bin/env python3
"""12,000 tasks of one partition are closed with a retention of 70 s. The whole cluster is then down for 75 s, which puts their erasure off.

Once it serves again, a new room must be paid within 3 s. The ledger must act a few seconds after that. --control: the tasks are kept for ever.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, main


def story(lab):
    c = Cluster(lab, "n").init(partitions=1).shop()
    with ThreadPoolExecutor(24) as pool:
        list(
            pool.map(
                lambda n: c.call("Review/CloseTask", {"task": f"old-{n}", "retentionMs": 0 if CONTROL else 70000}),
                range(12000),
            )
        )
    time.sleep(2)
    c.stop()
    time.sleep(75)
    c.start()
    c.closure("old-0")
    time.sleep(12)
    for trip in ("unpaid", "paid-late"):
        c.must_pay(trip, 3)
        c.book(trip)
    due = time.monotonic() + 3
    while not c.closure("unpaid") and time.monotonic() < due + 100:
        time.sleep(0.2)
    late = time.monotonic() - due
    print(c.cli("task", "history", "unpaid").stdout)
    if late > 20:
        return f"a deadline that was set after the outage, on an idle cluster, was acted on {late:.0f} s late"
    print(f"it was acted on {late:.1f} s late")


main(story)
