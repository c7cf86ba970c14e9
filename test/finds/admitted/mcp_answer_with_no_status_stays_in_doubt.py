"""A proxy's charge has no `done`, and the idempotent bank answers with an id and the card's last digits.

Right: the charge is committed. In the control the file has a `done`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "new-approvals"))
from kit import CONTROL, Host, check, main, shop


def scenario(rig):
    config, find = shop.mcp_config() | {"wait": "3s"}, rig.shop.find
    config["tools"]["charge"]["done"] = [{"path": "last4"}]
    if not CONTROL:
        del config["tools"]["charge"]["done"]
    host = Host(rig, config, "trip")
    booked, _ = host.call("book", guest="trip", hotel="Inn", check_in="2030-05-01", check_out="2030-05-03", cents=300)
    check(booked, "the room was refused")
    rig.shop.find = lambda call: {"id": find(call)["id"], "last4": "4242"}
    if not host.call("charge", guest="trip", cents=300)[0]:
        return f"the card has paid {rig.shop.paid('trip')}, and the charge is {[c.state for c in rig.listed('trip')]}"


main(scenario)
