#!/usr/bin/env python3
"""Through the MCP proxy, a stay gets night 4 for 100. A retry has the same key and price, and asks for night 0 instead.

Right: it is refused, since night 0 was never added. In the control the retry's price differs too."""

from lib.rig import CONTROL, Host, main
from lib.shop import mcp_config


def scenario(rig):
    first = Host(rig, mcp_config(), "trip")
    first.call("book", guest="ann", hotel="Harbour", check_in="2030-05-11", check_out="2030-05-14", cents=300)
    first.call("add", id="S1", key="extra", check_in="2030-05-11", check_out="2030-05-15", cents=100)
    other = {"check_in": "2030-05-10", "check_out": "2030-05-14", "cents": 110 if CONTROL else 100}
    ok, text = Host(rig, mcp_config(), "trip").call("add", id="S1", key="extra", **other)
    if ok and len(rig.shop.made("ann", "add")) == 1:
        return f"the night of 10 May is not booked, and the model is told {text!r}"


main(scenario)
