#!/usr/bin/env python3
"""A tool with needsApproval has execute: (input) => pay(input). A person says no, and a late copy of a yes then arrives.

The control has execute: pay."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, main, need


def scenario(rig):
    worker = rig.ts("agent", "direct" if CONTROL else "wrapped")
    worker.expect("ended")
    print(*worker.said, sep="\n")
    need(worker.expect("asked").get("paused"), "the run did not pause")
    if paid := rig.shop.paid("trip"):
        return f"the call was rejected, and the late yes charged {paid}"


main(scenario)
