#!/usr/bin/env python3
"""A card has a limit of 1,000 a day. One evening a room of 100 is cancelled for a replacement, and the worker dies. The next day
another trip uses the whole limit. A new step of the first trip then asks for a room of 1,000. At least 900 of that is new money, so it
must be OVER_BUDGET. On a second card the old day is full and the new day empty, so a room of 500 must be granted.

The nodes' own clocks start shortly before midnight, and never jump.
--control finishes the replacement in the evening, so the new step replaces a room that stands."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from midnight import clocks, pass_midnight
from rig import CONTROL, Provider, Task, eventually, intent, main, refusal_of


def case(cluster):
    hotel, room = Provider(cluster, "hotel"), intent("lodging", "ann", (1, 4))
    trips = {cluster.account(name, 1000, period="PERIOD_DAY"): Task(cluster) for name in ("card/1", "card/2")}
    for card, trip in trips.items():
        trip.do(hotel, room, "book", 100, accounts=[card], what="Ritz")
        if CONTROL:
            trip.do(hotel, room, "book", 100, accounts=[card], what="Savoy", differs="REPLACE")
        else:
            refusal_of(
                lambda: trip.step(leaseMs=2000).claim(
                    hotel, room, "book", 100, accounts=[card], what="Savoy", differs="REPLACE", waitMs=0
                )
            )
            eventually(lambda: "LOST" in trip.listed(), "the cancellation")
    Task(cluster).do(hotel, room, "book", 900, accounts=["card/2"])
    evening = pass_midnight(cluster, "card/1")
    Task(cluster).do(hotel, room, "book", 1000, accounts=["card/1"])
    wrong = []
    if not refusal_of(
        lambda: trips["card/1"].do(hotel, room, "book", 1000, accounts=["card/1"], what="Plaza", differs="REPLACE")
    ):
        wrong.append(
            f"2000 was granted on one day on a daily limit of 1000; that day counts {cluster.used('card/1')}, and the day before {cluster.used('card/1', atMs=evening)}"
        )
    if refusal := refusal_of(
        lambda: trips["card/2"].do(hotel, room, "book", 500, accounts=["card/2"], what="Plaza", differs="REPLACE")
    ):
        wrong.append(f"with {cluster.used('card/2')} of today's 1000 used, a room of 500 is {refusal}")
    return wrong


main(case, env=clocks)
