#!/usr/bin/env python3
"""A refund of 80 by hand is reported after its sale was cancelled, which lists the sale. A person settles that. The provider then
delivers the same event again. Repeats must change nothing.

--control delivers the copy before the person settles it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Provider, Task, intent, main, need


def case(cluster):
    bank, trip = Provider(cluster, "bank"), Task(cluster)
    charge = trip.do(bank, intent("payment"), "charge", 300)
    step = trip.step()
    step.resolve(charge, "CANCEL")
    step.finish()
    for _ in range(1 + CONTROL):
        trip.record(charge, "refund", "re_9", 80)
    cluster.call(
        "Settle",
        findings=[
            {
                "task": trip.name,
                "token": charge.token,
                "outcome": "OUTCOME_CANCELLED",
                "manual": True,
                "note": "the 80 are put right",
            }
        ],
    )
    need(not trip.listed(), "settling should end the listing")
    if not CONTROL:
        trip.record(charge, "refund", "re_9", 80)
    if trip.listed():
        return [f"the copy lists the sale again as {trip.listed()}"]


main(case)
