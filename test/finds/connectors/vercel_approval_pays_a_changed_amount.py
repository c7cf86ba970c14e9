#!/usr/bin/env python3
"""A charge of its needs' total plus a fee is paused at 300. The fee rises by 60 before the yes comes.

In the control, the amount is 300 plus the fee, and does not read the total."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, main, need


def scenario(rig):
    worker = rig.ts("agent", "fee_on_fixed" if CONTROL else "fee_on_total")
    worker.expect("ended")
    print(*worker.said, sep="\n")
    need(worker.expect("asked").get("paused"), "the run did not pause")
    if (paid := rig.shop.paid("trip")) > 300:
        return f"a yes to 300 charged {paid}"


main(scenario)
