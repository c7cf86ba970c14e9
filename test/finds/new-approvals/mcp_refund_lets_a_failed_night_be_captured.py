#!/usr/bin/env python3
"""A host has one proxy for hotels and one for the bank. A room of 300 is captured from a hold, and 100 is refunded as
goodwill. The hotel declines a further night, and the turn's next call captures its 100.

Right: that capture is refused until it is confirmed. In the control the goodwill is 90."""

from kit import CONTROL, Host, check, main, shop

STAY = {"check_in": "2030-05-11", "check_out": "2030-05-14", "cents": 300}


def scenario(rig):
    config, goodwill = shop.mcp_config(), 90 if CONTROL else 100
    for tool, like in ("hold", "charge"), ("capture", "refund"):
        shop.TOOLS[tool], config["tools"][tool] = shop.TOOLS[like], config["tools"][like] | {"purpose": tool}
    rig.shop.declines = lambda call: call["purpose"] == "add"
    hotels, bank = Host(rig, config, "trip"), Host(rig, config, "trip")
    check(hotels.call("book", guest="ann", hotel="Harbour", **STAY)[0], "the room was refused")
    check(bank.call("hold", guest="ann", cents=1000)[0], "nothing was held")
    check(bank.call("capture", id="S2", key="room", cents=300)[0], "the room was not paid")
    check(bank.call("refund", id="S2", key="goodwill", cents=goodwill)[0], "nothing was refunded")
    hotels.call("add", id="S1", key="night-4", **STAY | {"check_out": "2030-05-15", "cents": 100})
    check(rig.shop.barred, "the hotel declined nothing")
    bank.call("capture", id="S2", key="night-4", cents=100)
    if (paid := rig.shop.paid("ann")) != 300 - goodwill:
        return f"{paid} is paid where {300 - goodwill} is due, and {len(rig.listed('trip'))} are listed"


main(scenario)
