#!/usr/bin/env python3
"""A host has one proxy for hotels and one for the bank. A card has a hold of 1,000, and 300 is captured for a night.
The hotel declines a second night at the same price, and the turn's next call captures its 300.

Right: that capture is refused until it is confirmed. In the control the second night is one of 310."""

from kit import CONTROL, Host, check, main, shop

NIGHT = {"check_in": "2030-05-11", "check_out": "2030-05-12", "cents": 300}


def scenario(rig):
    config, price = shop.mcp_config(), 310 if CONTROL else 300
    for tool, like in ("hold", "charge"), ("capture", "refund"):
        shop.TOOLS[tool], config["tools"][tool] = shop.TOOLS[like], config["tools"][like] | {"purpose": tool}
    rig.shop.declines = lambda call: call["purpose"] == "add"
    hotels, bank = Host(rig, config, "trip"), Host(rig, config, "trip")
    check(hotels.call("book", guest="ann", hotel="Harbour", **NIGHT)[0], "the room was refused")
    check(bank.call("hold", guest="ann", cents=1000)[0], "nothing was held")
    check(bank.call("capture", id="S2", key="night-1", cents=300)[0], "the night was not paid")
    hotels.call("add", id="S1", key="night-2", **NIGHT | {"check_out": "2030-05-13", "cents": price})
    check(rig.shop.barred, "the hotel declined nothing")
    bank.call("capture", id="S2", key="night-2", cents=price)
    if (paid := rig.shop.paid("ann")) != 300:
        return f"{paid} is paid for a night of 300, and {len(rig.listed('trip'))} are listed"


main(scenario)
