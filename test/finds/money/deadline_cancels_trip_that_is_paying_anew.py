#!/usr/bin/env python3
"""A trip is paid in time. A live step moves the stay to other nights and replaces the charge, and the deadline passes while the bank is
refunding the old one. The payment may still come, so the task must not be cancelled.

--control moves the stay to nights that overlap the old ones."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import threading
import time

from rig import CONTROL, Provider, Task, intent, main, refusal_of


def case(cluster):
    bank, hotel, trip = Provider(cluster, "bank"), Provider(cluster, "hotel"), Task(cluster)
    payment, old, new = (
        intent("payment"),
        intent("lodging", "ann", (1, 4)),
        intent("lodging", "ann", (3, 6) if CONTROL else (11, 14)),
    )
    cluster.call(
        "SetTask", task=trip.name, deadline={"requires": [payment], "withinMs": 6000, "otherwise": "OVERDUE_CANCEL"}
    )
    room = trip.do(hotel, old, "book", 600)
    trip.do(bank, payment, "charge", 600, needs=[old])
    step = trip.step()
    step.do(hotel, new, "book", 600, follows={"token": room.token, "how": "SUCCESSION_REPLACE", "seq": 1})
    bank.works.clear()
    threading.Timer(20, bank.works.set).start()
    refusal = refusal_of(
        lambda: step.do(bank, payment, "charge", 600, needs=[new], differs="REPLACE", what="new nights", waitMs=60_000)
    )
    time.sleep(2)
    if closure := cluster.call("DescribeTask", task=trip.name).closure:
        return [
            f"the task was closed by {closure.actor} while its claim waited, which is {refusal and refusal.why}; {len(trip.standing())} effects stand"
        ]


main(case)
