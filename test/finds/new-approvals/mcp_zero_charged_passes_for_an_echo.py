#!/usr/bin/env python3
"""A proxy's charge has no `done`. Its idempotent bank turns the card down, and answers {"id": "try_1", "charged": 0}.
The call happens to have a tip of 0.

Right: the charge is not recorded as paid. In the control the tip is 5."""

from kit import CONTROL, Host, il, main, shop


def scenario(rig):
    config, find = shop.mcp_config(), rig.shop.find
    del config["tools"]["charge"]["done"]
    shop.TOOLS["charge"]["tip"] = shop.WHOLE
    rig.shop.declines = lambda call: call["purpose"] == "charge"
    rig.shop.find = lambda call: {"id": "try_1", "charged": 0} if call.get("purpose") == "charge" else find(call)
    host = Host(rig, config, "trip")
    host.call("book", guest="trip", hotel="Inn", check_in="2030-05-01", check_out="2030-05-03", cents=300)
    host.call("charge", guest="trip", cents=300, tip=5 if CONTROL else 0)
    if any(entry.purpose == "charge" for entry in il.Ledger().entries("trip")):
        return f"the ledger has the charge, the card has paid {rig.shop.paid('trip')}; {len(rig.listed('trip'))} listed"


main(scenario)
