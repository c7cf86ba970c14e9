#!/usr/bin/env python3
"""A proxy's file follows the manual of 0.7.0: its charge has no `done`, and the idempotent bank answers with only an id.

Right: the proxy refuses the file at its start, or the charge is committed. In the control the answer has a status."""

import time

from kit import CONTROL, Host, main, shop


def scenario(rig):
    config, find = shop.mcp_config(), rig.shop.find
    del config["tools"]["charge"]["done"]
    if not CONTROL:
        rig.shop.find = lambda call: {"id": find(call)["id"]} if call.get("purpose") == "charge" else find(call)
    try:
        host = Host(rig, config, "trip")
    except Exception:
        Host(rig, shop.mcp_config(), "trip")  # So only the lack of a `done` was refused.
        return None
    host.call("book", guest="trip", hotel="Inn", check_in="2030-05-01", check_out="2030-05-03", cents=300)
    for _ in range(3):
        if host.call("charge", guest="trip", cents=300)[0]:
            return None
        time.sleep(1)
    return f"the card has paid {rig.shop.paid('trip')}, and the charge is {[c.state for c in rig.listed('trip')]}"


main(scenario)
