#!/usr/bin/env python3
"""A proxy's cancel sends {token} as its idempotency key. The bank accepts it, and later reports that it has failed.
The agent cancels again, and the bank replays its first answer.

Right: the agent is told "Cancelled." only if the money has gone back. The control's cancel has no key."""

from lib.rig import CONTROL, Host, main
from lib.shop import mcp_config

import intentledger as il


def scenario(rig):
    config, keys, undo = mcp_config(), set(), rig.shop.cancel
    if not CONTROL:
        config["providers"]["bank"]["cancel"]["arguments"] = {"id": "{result.id}", "token": "{token}"}

    def cancel(call):
        is_replay = call.get("token", object()) in keys
        keys.add(call.get("token"))
        return {"status": "succeeded"} if is_replay else undo(call)

    rig.shop.cancel, host = cancel, Host(rig, config, "trip")
    host.call("book", guest="ann", hotel="Harbour", check_in="2030-05-11", check_out="2030-05-14", cents=300)
    host.call("charge", guest="ann", cents=300)
    (charge,) = rig.shop.made("ann", "charge")
    named = {"id": charge["id"]} | ({} if CONTROL else {"token": charge["token"]})
    host.call("cancel", **named)
    rig.shop.sales[charge["id"]].update(paid=300, stands=True)
    il.Ledger().report(charge["token"], "undo_failed")
    if host.call("cancel", **named)[0] and (paid := rig.shop.paid("ann")):
        return f"the agent is told that it is cancelled, {paid} stays paid, and {len(rig.listed('trip'))} are listed"


main(scenario)
