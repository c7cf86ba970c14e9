#!/usr/bin/env python3
"""A card has a limit of 1,000 a day. On one day a trip holds 1,000 and captures 300. On the next it adds 600, and releases the 700 that
are still held. Those were the first day's, so the second must go on counting 600, and refuse another trip's 1,000.

The nodes' own clocks start shortly before midnight, and never jump. --control releases before it adds."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from midnight import clocks, pass_midnight
from rig import CONTROL, Provider, Task, intent, main, refusal_of


def case(cluster):
    bank, trip, payment, card = (
        Provider(cluster, "bank"),
        Task(cluster),
        intent("payment"),
        cluster.account("card/ann", 1000, period="PERIOD_DAY"),
    )
    trip.do(bank, payment, "hold", 1000, accounts=[card])
    trip.do(bank, payment, "capture", 300)
    evening = pass_midnight(cluster, card)
    for call in [("add", 600), ("release", 0)][:: -1 if CONTROL else 1]:
        trip.do(bank, payment, *call, key="k")
    days = cluster.used(card, atMs=evening), cluster.used(card)
    if not refusal_of(lambda: Task(cluster).do(bank, payment, "charge", 1000, accounts=[card])):
        return [f"the two days count {days} in place of (300, 600), and 1600 was charged on the second"]


main(case, env=clocks)
