"""Two charges of 150 for one room have refunds of 20 and 30. One step cancels both, and the next charges 300. That
must pay 250, or be listed.

In the control one step does both."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, intent
from story import FOR_ROOMS, ROOM, main


def scenario(t):
    t.step("hotel", ROOM, 300)
    charges = []
    for n, refund in enumerate((20, 30)):
        slot = intent("payment", "", (n, n + 1))
        charges.append(t.step(f"pay-{n}", slot, 150, "CHARGE", needs=FOR_ROOMS))
        t.step(f"refund-{n}", slot, refund, "REFUND", key=f"return-{n}")
    t.begin("cancel")
    for charge in charges:
        t.cancel(charge)
    if not CONTROL:
        t.finish()
        t.begin("again")
    t.make(intent("payment", "", (0, 2)), 300, "CHARGE", needs=FOR_ROOMS)
    t.finish()
    return t.money()[0] != 250 and not t.listed(), f"{t.money()[0]} is paid; listed: {t.listed()}"


main(scenario)
