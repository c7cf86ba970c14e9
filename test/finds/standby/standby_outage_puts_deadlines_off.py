#!/usr/bin/env python3
"""A room must be paid within 60 s, and another task is to be erased after 60 s. Only the standby is stopped, for 40 s of those.

Then the ledger is switched. It was never down, so it must act a few seconds after the time. --control: the standby stays up.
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
    first.call(
        "Ledger/SetTask",
        {
            "task": "trip",
            "deadline": {"requires": [{"kind": "payment"}], "withinMs": 60000, "otherwise": "OVERDUE_CANCEL"},
        },
    )
    first.book("trip")
    first.book("private")
    first.cli("task", "close", "private", "--keep", "--retention", "60s")
    due = time.monotonic() + 60
    if not CONTROL:
        second.stop()
    time.sleep(40)
    if not CONTROL:
        second.start()
    second.switch_from(first)
    if time.monotonic() > due - 2:
        raise RuntimeError("the machine is too slow to tell")
    time.sleep(due + 25 - time.monotonic())
    late = {
        "the unpaid room is not being cancelled": not second.call("Ledger/GetTask", {"task": "trip"}).get("open"),
        "the closed task is not erased": not second.erased("private"),
    }
    if any(late.values()):
        return "25 s after their time, " + " and ".join(what for what, holds in late.items() if holds)


main(story)
