#!/usr/bin/env python3
"""A room is paid for, finally and well before its deadline. A refund of 20 is then accepted as pending. The deadline is met.

--control has the refund be final at once."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import time

from rig import CONTROL, Provider, Task, intent, main


def case(cluster):
    bank, hotel, trip, payment = Provider(cluster, "bank"), Provider(cluster, "hotel"), Task(cluster), intent("payment")
    cluster.call("SetTask", task=trip.name, deadline={"requires": [payment], "withinMs": 4000})
    trip.do(hotel, intent("lodging"), "book", 300)
    trip.do(bank, payment, "charge", 300, needs=[intent("lodging")])
    time.sleep(15)
    trip.do(bank, payment, "refund", 20, key="return-1", pending=not CONTROL)
    time.sleep(2)
    if listed := [
        claim for claim in cluster.call("GetTask", task=trip.name).open if "LOOSE_END_OVERDUE" in claim.looseEnds
    ]:
        return [f"280 is paid, but {len(listed)} effects are listed: {listed[0].why}"]


main(case)
