#!/usr/bin/env python3
"""A TypeScript tool's intent calls `nights` with 30 February. The step catches the error, and returns an apology.

Right: the step is unmet. In the control the stay has no night, which the SDK finds a moment later."""

from lib.rig import main


def scenario(rig):
    if (ended := rig.ts("plain", "bad_date").expect("ended"))["ok"]:
        return f"the step has finished for good with {ended['result']!r}"


main(scenario)
