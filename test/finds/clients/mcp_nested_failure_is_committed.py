#!/usr/bin/env python3
"""A tool has no `done`, and its cancel reads {result.booking.id}. The hotel answers {"booking": {"id", "status"}}
with the status "failed", and its check would find nothing.

Right: the slot is freed, and no charge goes. In the control the two fields are at the top."""

import json

from lib.rig import CONTROL, Host, main
from lib.shop import mcp_config


def scenario(rig):
    config, failure, serve = mcp_config(), {"id": "B1", "status": "failed"}, rig.shop._tool
    del config["tools"]["book"]["done"]
    if not CONTROL:
        config["providers"]["hotel"]["cancel"]["arguments"] = {"id": "{result.booking.id}"}
    answer = {"content": [{"type": "text", "text": json.dumps(failure if CONTROL else {"booking": failure})}]}
    rig.shop._tool = lambda name, args: answer if name == "book" else serve(name, args)
    host = Host(rig, config, "trip")
    host.call("book", guest="ann", hotel="Harbour", check_in="2030-05-11", check_out="2030-05-14", cents=300)
    host.call("charge", guest="ann", cents=300)
    if paid := rig.shop.paid("ann"):
        return f"the failed booking is committed, {paid} is paid for it, and {len(rig.listed('trip'))} are listed"


main(scenario)
