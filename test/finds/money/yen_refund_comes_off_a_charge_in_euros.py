#!/usr/bin/env python3
"""A charge of 30,000 yen has a refund of 8,000. It is replaced by a charge in euros, with `net`, as the ledger's refusal advises. The room
then changes, and the step asks for 27,000 euro cents. The 8,000 yen must not come off that as 8,000 cents.

--control has no charge in euros in between."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Provider, Task, intent, main, refusal_of


def case(cluster):
    bank, hotel, trip, payment, room = (
        Provider(cluster, "bank"),
        Provider(cluster, "hotel"),
        Task(cluster),
        intent("payment"),
        intent("lodging"),
    )
    trip.do(hotel, room, "book", 30_000, currency="jpy")
    trip.do(bank, payment, "charge", 30_000, needs=[room], currency="jpy")
    trip.do(bank, payment, "refund", 8_000, key="return-1", currency="jpy")
    if not CONTROL:
        trip.do(
            bank,
            payment,
            "charge",
            18_000 - 4_800,
            needs=[room],
            currency="eur",
            differs="REPLACE",
            terms={"net": True},
        )
    step = trip.step()
    step.do(hotel, room, "book", 45_000, currency="jpy", differs="SWAP")
    refusal_of(lambda: step.do(bank, payment, "charge", 27_000, needs=[room], currency="eur", differs="REPLACE"))
    if any(claim.amount == 19_000 for claim in trip.standing()) and not trip.listed():
        return ["27000 euro cents were granted as 19000, since 8000 yen came off as cents, and nothing is listed"]


main(case)
