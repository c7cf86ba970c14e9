#!/usr/bin/env python3
"""A run with `allowUndone` books a room, and the AI SDK's default `stopWhen` ends it before its model can pay.

Right: the step is unmet, since `allowUndone` is only about failed calls. The control does not set it."""

from lib.rig import main


def scenario(rig):
    if (run := rig.ts("agent", "at_its_limit").expect("run"))["ok"]:
        return f"the step has finished for good with {run.get('result')!r}, and its room is unpaid"


main(scenario)
