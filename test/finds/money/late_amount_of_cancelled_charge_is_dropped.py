#!/usr/bin/env python3
"""A charge of 300 is accepted as pending, and is then cancelled, which refunds the 300 that the ledger knows of. The webhook that
confirms it as 350 comes afterwards. The bank keeps 50, so the entries must show that, or the sale must be listed.
The second trip's webhook comes while the worker has the cancellation.

--control delivers the webhook before the cancel."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import time

from rig import CONTROL, Provider, Task, intent, main, refusal_of


def case(cluster):
    bank, wrong = Provider(cluster, "bank"), []
    for when in ["before"] if CONTROL else ["after", "during"]:
        trip = Task(cluster)
        charge = trip.do(bank, intent("payment"), "charge", 300, pending=True)
        bank.move(trip.name, 50)

        def webhook(now):
            if now == when:
                trip.report(charge, "CONFIRMED", amount=350)

        webhook("before")
        step = trip.step()
        bank.works.clear()
        refusal_of(lambda: step.resolve(charge, "CANCEL", waitMs=0))
        time.sleep(1)
        webhook("during")
        bank.works.set()
        step.resolve(charge, "CANCEL")
        step.finish()
        webhook("after")
        if trip.paid(bank) != bank.paid[trip.name] and not trip.listed():
            wrong.append(
                f"webhook {when} the cancel: the bank keeps {bank.paid[trip.name]}, the ledger shows {trip.paid(bank)}, and nothing is listed"
            )
    return wrong


main(case)
