#!/usr/bin/env python3
"""A bank with no webhooks accepts a refund of 80 from 300 as pending. The room becomes one of 450, and the charge is replaced: the cancel
gives back 220, and the new charge is 370. The refund then fails, which any check would say. The trip must end at 370, or be listed.

--control leaves the room and the charge as they are."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import time

from rig import CONTROL, Provider, Task, intent, main, refusal_of


class Bank(Provider):
    failed, asked = None, 0

    def do(self, kind, claim):
        if kind == "CHORE_KIND_CHECK" and claim.token == self.failed:
            self.asked += 1
            return {"outcome": "OUTCOME_ENDED"}
        return super().do(kind, claim)


def case(cluster):
    bank, hotel, trip, payment, room = (
        Bank(cluster, "bank", pendingCheckMs=500),
        Provider(cluster, "hotel"),
        Task(cluster),
        intent("payment"),
        intent("lodging"),
    )
    trip.do(hotel, room, "book", 300)
    trip.do(bank, payment, "charge", 300, needs=[room])
    refund = trip.do(bank, payment, "refund", 80, key="return-1", pending=True)
    if not CONTROL:
        step = trip.step()
        step.do(hotel, room, "book", 450, differs="SWAP")
        if not refusal_of(lambda: step.do(bank, payment, "charge", 450, needs=[room], differs="REPLACE")):
            step.finish()
    bank.failed = refund.token
    bank.move(trip.name, 80)
    end = time.monotonic() + 30
    while not trip.listed():
        if time.monotonic() > end:
            waiting = len(cluster.call("ListWaiting", pending=True).claims)
            return [
                f"the bank has {bank.paid[trip.name]} and the ledger {trip.paid(bank)}; in 30 s the refund had {bank.asked} checks, {waiting} effects show as pending, and nothing is listed"
            ]
        time.sleep(0.2)


main(case)
