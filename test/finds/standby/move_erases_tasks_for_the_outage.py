#!/usr/bin/env python3
"""A task is closed with a retention of 30 s. The whole first cluster dies 2 s later, and stays down for 35 s.

The standby is promoted. An outage does not count towards retention, so the task must be there for reconciling.
--switch: the first cluster comes back, and is then switched as planned. --control: it comes back, and stays.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from pair import CONTROL, Cluster, main


def story(lab):
    first, second = Cluster(lab, "a"), Cluster(lab, "b")
    first.init().cli("provider", "set", "hotel")
    second.stand_by(first).follow(first)
    first.book("trip")
    began = time.monotonic()
    first.cli("task", "close", "trip", "--keep", "--retention", "30s")
    second.await_copy()
    time.sleep(1)
    first.kill()
    up = time.monotonic() - began
    time.sleep(35)
    ledger, began = second, time.monotonic()
    if CONTROL or "--switch" in sys.argv:
        first.start()
        if first.erased("trip"):
            raise RuntimeError("the first cluster has erased the task itself")
        if CONTROL:
            ledger = first
        else:
            second.switch_from(first)
    else:
        second.promote()
    time.sleep(6)
    gone, held = ledger.erased("trip"), ledger.call("Admin/Status").get("held", False)
    up += time.monotonic() - began
    print(f"the ledger was up for {up:.0f} s of the 30; held: {held}; erased: {gone}")
    if up > 25:
        raise RuntimeError("the machine is too slow to tell")
    if gone:
        return f"the task and its receipt are erased after {up:.0f} s of a retention of 30 s" + (
            ", while the ledger is still held" if held else ""
        )


main(story)
