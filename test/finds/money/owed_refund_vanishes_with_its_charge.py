#!/usr/bin/env python3
"""A charge of 300 has on_loss="cancel". A refund of 80 is told "done", and then fails, so it is listed. The room becomes one of 450,
and the step pays anew. The customer is still owed the 80, so the trip must end at 370, or be listed.

--control leaves on_loss out, so that the step itself replaces the charge."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Provider, Task, intent, main, need


def case(cluster):
    bank, hotel, trip, payment, room = (
        Provider(cluster, "bank"),
        Provider(cluster, "hotel"),
        Task(cluster),
        intent("payment"),
        intent("lodging"),
    )
    trip.do(hotel, room, "book", 300)
    trip.do(bank, payment, "charge", 300, needs=[room], cancelOnLoss=not CONTROL)
    refund = trip.do(bank, payment, "refund", 80, key="return-1")
    bank.move(trip.name, 80)
    trip.report(refund, "ENDED")
    need(trip.listed() == ["PART_FAILED"], "the failed refund should be listed")
    step = trip.step()
    step.do(hotel, room, "book", 450, differs="SWAP")
    step.do(bank, payment, "charge", 450, needs=[room], differs="REPLACE", cancelOnLoss=not CONTROL)
    step.finish()
    if bank.paid[trip.name] != 370 and not trip.listed():
        return [
            f"the customer has paid {bank.paid[trip.name]} and never got the refund of 80, and nothing is listed any more"
        ]


main(case)
