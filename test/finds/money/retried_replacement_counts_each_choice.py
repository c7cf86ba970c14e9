#!/usr/bin/env python3
"""A room of 600 on a card of 1,000 is being replaced. The worker dies after the hotel has booked the new one, and its retry replaces
that by a third of 600. At most one room exists at a time, so the card must count 600, and have room for another trip's 400.

--control lets the first worker commit before it dies."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Provider, Task, eventually, intent, main, refusal_of


def case(cluster):
    hotel, trip, card, room = (
        Provider(cluster, "hotel"),
        Task(cluster),
        cluster.account("card/ann", 1000),
        intent("lodging", "ann", (1, 4)),
    )
    last, used = trip.do(hotel, room, "book", 600, accounts=[card], what="Ritz"), []
    for name in "Savoy", "Plaza", "Hilton":
        step = trip.step("change")
        eventually(lambda: "IN_DOUBT" not in trip.listed(), "the check")
        last = step.claim(
            hotel,
            room,
            "book",
            600,
            accounts=[card],
            what=name,
            follows={"token": last.token, "how": "SUCCESSION_REPLACE", "seq": 1},
        ).claim
        receipt = hotel.send(last)
        used.append(cluster.used(card))
        if CONTROL:
            step.commit(last, receipt)
    wrong = []
    if max(used) > 1000:
        wrong.append(f"after each grant the card of 1000 counts {used}, while the hotel has {hotel.paid[trip.name]}")
    if refusal := refusal_of(lambda: Task(cluster).do(hotel, intent("lodging", "bob"), "book", 400, accounts=[card])):
        wrong.append(f"another trip is {refusal}")
    return wrong


main(case)
