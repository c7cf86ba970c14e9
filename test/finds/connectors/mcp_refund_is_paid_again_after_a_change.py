#!/usr/bin/env python3
"""Through the MCP proxy, 80 is refunded for a return. The room and its payment are changed, and a second chat asks for that refund again.

The control has no change."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Host, main
from shop import mcp_config

STAY = {"guest": "ann", "check_in": "2030-05-03", "check_out": "2030-05-06"}


def arrange(host, hotel, price, refunded):
    room = host.must("harbour_book", hotel=hotel, cents=price, **STAY)["id"]
    sale = host.must("authorize", guest="ann", cents=price + 100)["id"]
    host.must("capture", id=sale, cents=price - refunded)
    return room, sale


def scenario(rig):
    first, price = Host(rig, mcp_config(), "9"), 300
    room, sale = arrange(first, "Harbour", price, 0)
    first.must("refund", id=sale, return_id="return-1", cents=80)
    if not CONTROL:
        first.must("harbour_cancel", id=room)
        first.must("reverse", id=sale)
        room, sale = arrange(first, "Station", price := 450, 80)
    second, again = Host(rig, mcp_config(), "9"), {"id": sale, "return_id": "return-1", "cents": 80}
    second.call("refund", **again)
    refunds, paid = rig.shop.made("ann", "refund"), rig.shop.paid("ann")
    if len(refunds) > 1:
        return f"return-1 was refunded {len(refunds)} times: {paid} is paid, and not {price - 80}; {len(rig.listed())} claims are listed"


main(scenario)
