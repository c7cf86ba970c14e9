#!/usr/bin/env python3
"""90 of a hold of 100 is captured, and the rest lapses. The webhook for the lapse overtakes the capture's commit. The sale must have 90
paid and nothing held, and must meet the trip's deadline.

--control delivers the webhook after the commit."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import time

from rig import CONTROL, Provider, Task, intent, main


def case(cluster):
    bank, hotel, trip, payment = Provider(cluster, "bank"), Provider(cluster, "hotel"), Task(cluster), intent("payment")
    cluster.call(
        "SetTask", task=trip.name, deadline={"requires": [payment], "withinMs": 5000, "otherwise": "OVERDUE_CANCEL"}
    )
    trip.do(hotel, intent("lodging"), "book", 90)
    hold = trip.do(bank, payment, "hold", 100, needs=[intent("lodging")])
    step = trip.step()
    capture = step.claim(bank, payment, "capture", 90).claim
    receipt = bank.send(capture)
    for event in [lambda: trip.report(hold, "ENDED"), lambda: step.commit(capture, receipt, finish=True)][
        :: -1 if CONTROL else 1
    ]:
        event()
    wrong = []
    if held := sum(entry.held for entry in trip.entries()):
        wrong.append(f"{held} is still held, and {trip.listed()} listed")
    time.sleep(20)
    if closure := cluster.call("DescribeTask", task=trip.name).closure:
        wrong.append(f"the paid trip was closed by {closure.actor}, and the hotel now has {hotel.paid[trip.name]}")
    return wrong


main(case)
