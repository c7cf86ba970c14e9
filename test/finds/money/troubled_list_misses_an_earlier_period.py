#!/usr/bin/env python3
"""A charge of 1,000 was made yesterday on a daily limit of 1,000. Today its webhook confirms it as 1,500. `account list --troubled` must show the limit.

--control has the charge be of today."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import time

from rig import CONTROL, Provider, Task, b64, intent, main, need


def case(cluster):
    bank, trip, card = Provider(cluster, "bank"), Task(cluster), cluster.account("card/ann", 1000, period="PERIOD_DAY")
    made = int(time.time() * 1000) - (0 if CONTROL else 86_400_000)
    cluster.call(
        "Import",
        task=trip.name,
        intent=intent("payment"),
        provider=bank.name,
        amount=1000,
        receipt=b64({"id": "ch_1"}),
        note="made earlier",
        terms={"purpose": "PURPOSE_CHARGE", "currency": "usd"},
        accounts=[card],
        madeAtMs=made,
    )
    trip.report(trip.standing()[0], "CONFIRMED", amount=1500, task=trip.name)
    need(cluster.used(card, atMs=made) == 1500, "that day should count 1500")
    if card not in (said := cluster.command("account", "list", "--troubled")):
        return [f"yesterday counts 1500 of 1000, and the list says: {said.strip()}"]


main(case)
