#!/usr/bin/env python3
"""An agent books a room of 300 and holds the card. Someone else changes the room to one of 100. The agent's proxy restarts, and it captures 300.

In the control, the capture's entry in the file repeats the hold's needs, which the manual's does not."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Host, main
from shop import mcp_config

STAY = {"guest": "ann", "check_in": "2030-05-03", "check_out": "2030-05-06"}


def scenario(rig):
    config = mcp_config()
    if CONTROL:
        config["tools"]["capture"]["needs"] = [{"kind": "lodging"}]
    agent, other = Host(rig, config, "9"), Host(rig, config, "9")
    room = agent.must("harbour_book", hotel="Harbour", cents=300, **STAY)["id"]
    hold = agent.must("authorize", guest="ann", cents=500)["id"]
    other.must("harbour_cancel", id=room)
    other.must("harbour_book", hotel="Hostel", cents=100, **STAY)
    agent.kill()
    Host(rig, config, "9").call("capture", id=hold, cents=300)
    if paid := rig.shop.paid("ann"):
        return f"{paid} was captured for a room of 100 with no refusal first; {len(rig.listed())} claims are listed"


main(scenario)
