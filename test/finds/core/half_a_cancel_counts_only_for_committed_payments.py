"""A room of 300 and an added night of 100 are cancelled. The hotel then reports that 100 did not go back, so 100 is
paid. With `--found`, a dead attempt's charge of 400 is found, and its cancel answers KEPT with 100.

In the control the sale is a committed charge."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL
from story import PAY, ROOM, main


def scenario(t):
    found = "--found" in sys.argv
    slot, purpose = (PAY, "CHARGE") if CONTROL or found else (ROOM, "BOOK")
    t.begin("buy")
    if found:
        sale = (t.make if CONTROL else t.grant)(slot, 400, purpose)
        t.begin("buy")
        if not CONTROL:
            t.work("CHECK", "EXISTS")
        t.resolve(sale, "CANCEL")
        t.work("CANCEL", "KEPT", amount=100)
        t.due(t.resolve(sale, "ADOPT"), "ok")
        t.finish()
    else:
        t.make(slot, 300, purpose)
        sale = t.make(slot, 100, "ADD", key="night")
        t.cancel(sale)
        t.due(t.report(sale, "UNDO_FAILED", amount=100), "ok")
    paid, _ = t.money(slot["kind"])
    return paid != 100, f"the provider has 100 and the ledger {paid}; listed: {t.listed()}"


main(scenario)
