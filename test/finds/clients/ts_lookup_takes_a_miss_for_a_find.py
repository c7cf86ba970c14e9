#!/usr/bin/env python3
"""A TypeScript lookup check answers `[await find(token)]`, which is `[null]` for a miss. A booking's request is lost.

Right: the step does not finish with no room. The control answers `[]`."""

from lib.rig import main


def scenario(rig):
    rig.shop.loses_request = lambda call: True
    ended = rig.ts("plain", "miss_in_an_array").answer("ended", 20)
    if ended and ended["ok"] and not rig.listed("trip"):
        return "a booking that never arrived is committed, its step has finished, and nothing is listed"


main(scenario)
