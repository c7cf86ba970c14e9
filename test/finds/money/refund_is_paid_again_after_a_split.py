#!/usr/bin/env python3
"""A charge for nights 1 to 4 has a refund of 20 for nights 3 and 4, under the key return-1. Two charges then take its place, as in
docs/money.md, and the first is lowered by the 20. A second chat sends the very same refund. It must make no second call.

--control puts one charge in the place of the old one."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Provider, Task, intent, main, need, refusal_of


def case(cluster):
    bank, hotel, trip = Provider(cluster, "bank"), Provider(cluster, "hotel"), Task(cluster)
    stays = {(1, 3): 200, (3, 5): 250}
    for nights, price in stays.items():
        trip.do(hotel, intent("lodging", "ann", nights), "book", price)
    charge = trip.do(bank, intent("payment", "ann", (1, 5)), "charge", 450, needs=[intent("lodging")])

    def refund():
        trip.do(bank, intent("payment", "ann", (3, 5)), "refund", 20, key="return-1")

    refund()
    step = trip.step()
    step.resolve(charge, "CANCEL")
    for nights, price in ({(1, 5): 450} if CONTROL else stays).items():
        step.do(
            bank,
            intent("payment", "ann", nights),
            "charge",
            price,
            needs=[intent("lodging", "ann", nights)],
            what="new card",
        )
    step.finish()
    need(bank.paid[trip.name] == 430, "430 should be paid")
    refusal_of(refund)
    if bank.paid[trip.name] != 430:
        return [
            f"return-1 was refunded twice: the bank has {bank.paid[trip.name]} of 450, with {trip.listed() or 'nothing'} listed"
        ]


main(case)
