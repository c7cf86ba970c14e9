#!/usr/bin/env python3
"""A host has one proxy for hotels and one for the bank. A room of 300 is paid. The hotel declines a further night, and
the turn's next call adds its 100 to the charge, which needs the room.

Right: the addition is refused until it is confirmed. In the control one proxy gets both calls."""

from lib.rig import CONTROL, Host, check, main
from lib.shop import TOOLS, mcp_config


def scenario(rig):
    config, serve = mcp_config(), rig.shop._tool
    TOOLS["charge_more"] = TOOLS["refund"]
    config["tools"]["charge_more"] = config["tools"]["refund"] | {"purpose": "add"}
    rig.shop._tool = lambda name, args: serve("add" if name == "charge_more" else name, args)
    rig.shop.declines = lambda call: call["sale"] == "S1"
    hotels = Host(rig, config, "trip")
    bank = hotels if CONTROL else Host(rig, config, "trip")
    hotels.call("book", guest="ann", hotel="Harbour", check_in="2030-05-11", check_out="2030-05-14", cents=300)
    check(bank.call("charge", guest="ann", cents=300)[0], "the room was not paid")
    hotels.call("add", id="S1", key="night-4", check_in="2030-05-11", check_out="2030-05-15", cents=100)
    check(rig.shop.barred, "the hotel declined nothing")
    bank.call("charge_more", id="S2", key="night-4", cents=100)
    if (paid := rig.shop.paid("ann")) != 300:
        return f"{paid} is paid for a room of 300, and {len(rig.listed('trip'))} are listed"


main(scenario)
