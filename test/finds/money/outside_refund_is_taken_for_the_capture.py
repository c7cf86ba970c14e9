#!/usr/bin/env python3
"""A webhook records a follow-up whose id is also in the receipt of a part with another purpose. It must still be recorded.

1. The provider numbers captures and refunds apart. Capture 17 took 300, and support makes refund 17 of 80.
2. The provider has one id for a hold, its capture and its release. Support releases the 200 that are still held.

--control gives each call an id of its own."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Provider, Task, intent, main


def case(cluster):
    bank, payment, wrong = Provider(cluster, "bank"), intent("payment"), []
    trip = Task(cluster)
    hold = trip.do(bank, payment, "hold", 500)
    trip.do(bank, payment, "capture", 300, receipt={"id": 17})
    trip.record(hold, "refund", "18" if CONTROL else "17", 80)
    if ((part := trip.standing()[0].part).paid, part.held) != (220, 200):
        wrong.append(
            f"after the refund 220 is paid and 200 held, but the ledger has {part.paid} and {part.held}, with {trip.listed() or 'nothing'} listed"
        )
    trip = Task(cluster)
    hold = trip.do(bank, payment, "hold", 500, receipt={"id": "pay_1"})
    trip.do(bank, payment, "capture", 300, receipt={"id": "pay_1"})
    trip.record(hold, "release", "release_1" if CONTROL else "pay_1")
    if held := trip.standing()[0].part.held:
        wrong.append(f"after the release the ledger still holds {held}")
    return wrong


main(case)
