#!/usr/bin/env python3
"""A flight of 200 is dropped, and the money goes back by an `add` of -200, as docs/money.md says. At the bank that is a refund,
so the webhook records its event, with the id that is in the call's receipt. That must change nothing.

--control gives the money back with a `refund`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Provider, Task, intent, main, need, refusal_of


def case(cluster):
    bank, shop, trip = Provider(cluster, "bank"), Provider(cluster, "shop"), Task(cluster)
    payment, room, flight = intent("payment"), intent("lodging"), intent("flight")
    trip.do(shop, room, "book", 300)
    seat = trip.do(shop, flight, "book", 200)
    charge = trip.do(bank, payment, "charge", 500, needs=[room, flight])
    step = trip.step()
    step.resolve(seat, "CANCEL")
    step.do(
        bank,
        payment,
        *(("refund", 200) if CONTROL else ("add", -200)),
        key="drop-flight",
        needs=[room],
        receipt={"id": "re_1"},
    )
    step.finish()
    need(trip.paid(bank) == bank.paid[trip.name] == 300, "300 should be paid")
    refusal_of(lambda: trip.record(charge, "refund", "re_1", 200))
    wrong = []
    if (paid := trip.paid(bank)) != 300:
        wrong.append(f"the bank has 300 and the ledger {paid}, with {trip.listed() or 'nothing'} listed")
    step = trip.step()
    step.resolve(trip.standing()[-1], "CANCEL")
    step.finish()
    if bank.paid[trip.name]:
        wrong.append(
            f"after the charge is cancelled the bank keeps {bank.paid[trip.name]}, with {trip.listed() or 'nothing'} listed"
        )
    return wrong


main(case)
