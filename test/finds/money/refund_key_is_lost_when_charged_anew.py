#!/usr/bin/env python3
"""A charge of 300 has no needs, and a refund of 80 under the key return-1. One step cancels it and charges 370 in the same slot, with
`net`, for a new price of 450. A second chat then sends the same refund. It must make no second call.

--control has that step use if_differs to replace the charge."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Provider, Task, intent, main, refusal_of


def case(cluster):
    bank, trip, payment = Provider(cluster, "bank"), Task(cluster), intent("payment")
    charge = trip.do(bank, payment, "charge", 300)
    trip.do(bank, payment, "refund", 80, key="return-1")
    step = trip.step()
    if not CONTROL:
        step.resolve(charge, "CANCEL")
    step.do(bank, payment, "charge", 370, terms={"net": True}, differs="REPLACE")
    step.finish()
    refusal_of(lambda: trip.do(bank, payment, "refund", 80, key="return-1"))
    if bank.paid[trip.name] != 370:
        return [
            f"return-1 was refunded twice: the bank has {bank.paid[trip.name]} in place of 370, with {trip.listed() or 'nothing'} listed"
        ]


main(case)
