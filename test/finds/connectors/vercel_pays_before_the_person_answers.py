#!/usr/bin/env python3
"""In one message, a model asks the user to confirm, by a tool with no execute, and calls the protected tool that pays.

In the control, the confirming tool has needsApproval."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, main, need


def scenario(rig):
    asked = rig.ts("agent", "needs_approval" if CONTROL else "no_execute").expect("asked")
    need(asked.get("paused"), f"the run did not pause: {asked}")
    if paid := rig.shop.paid("trip"):
        return f"the run has paused for an answer, and the same turn has already charged {paid}"


main(scenario)
