#!/usr/bin/env python3
"""A stay moves to other nights, and its charge of 600 on a card of 1,000 is replaced. The worker dies once the old charge has been
refunded. The task must keep its 600 until the replacement is made, so another trip's 600 must not fit, and the retry must pay.

--control moves the stay to nights that overlap the old ones."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Provider, Task, eventually, intent, main, refusal_of


def case(cluster):
    bank, hotel, trip, card = (
        Provider(cluster, "bank"),
        Provider(cluster, "hotel"),
        Task(cluster),
        cluster.account("card/ann", 1000),
    )
    payment, old, new = (
        intent("payment"),
        intent("lodging", "ann", (1, 4)),
        intent("lodging", "ann", (3, 6) if CONTROL else (11, 14)),
    )
    room = trip.do(hotel, old, "book", 600)
    trip.do(bank, payment, "charge", 600, needs=[old], accounts=[card])

    def change(**more):
        step = trip.step("move")
        step.do(hotel, new, "book", 600, follows={"token": room.token, "how": "SUCCESSION_REPLACE", "seq": 1})
        step.do(
            bank, payment, "charge", 600, needs=[new], accounts=[card], differs="REPLACE", what="new nights", **more
        )

    refusal_of(lambda: change(waitMs=0))
    eventually(lambda: bank.paid[trip.name] == 0 and "CANCELLING" not in trip.listed(), "the old charge's refund")
    wrong = []
    if (used := cluster.used(card)) != 600:
        wrong.append(f"halfway through the replacement the card counts {used}")
    if not refusal_of(lambda: Task(cluster).do(bank, payment, "charge", 600, accounts=[card])):
        wrong.append("another trip is granted the share")
    if refusal := refusal_of(change):
        wrong.append(f"the retry is {refusal.why}, and the room stands unpaid with {trip.listed() or 'nothing'} listed")
    return wrong


main(case)
