#!/usr/bin/env python3
"""One turn asks for a room of 900 and for a charge of its total, on a card whose limit is 500.

In the control, the charge states the 900."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, main, need


def scenario(rig):
    rig.cli("account", "set", "card", "--limit", "500", "--currency", "usd")
    worker = rig.go("turn", "stated" if CONTROL else "priced")
    worker.expect("ended")
    print(*worker.said, sep="\n")
    need("OVER_BUDGET" in str(worker.said), "the charge was not refused")
    if rig.shop.standing("trip", "book"):
        return f"the charge was refused, and its turn's room stands unpaid; {len(rig.listed())} claims are listed"


main(scenario)
