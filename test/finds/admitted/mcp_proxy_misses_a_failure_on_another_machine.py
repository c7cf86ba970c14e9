"""A room of 300 stands. One proxy cannot reach the ledger as its model asks for a room of 900. Another proxy, with its
own cache folder as on another machine, is then asked to charge 900.

Right: it does not. In the control the proxies share the folder."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "new-approvals"))
from kit import CONTROL, Host, check, main, shop

STAY = {"guest": "trip", "check_in": "2030-05-01", "check_out": "2030-05-03"}


def scenario(rig):
    def host_on(machine: str) -> Host:
        os.environ["XDG_CACHE_HOME"] = str(rig.cluster.folder / machine)
        return Host(rig, shop.mcp_config() | {"wait": "2s"}, "trip")

    booker = host_on("first")
    check(booker.call("book", hotel="Inn", cents=300, **STAY)[0], "the first room was refused")
    for node in rig.cluster.nodes:
        rig.cluster.pause(node)
    check(not booker.call("book", hotel="Palace", cents=900, **STAY)[0], "a room was booked with no ledger")
    booker.process.kill()
    for node in rig.cluster.nodes:
        rig.cluster.resume(node)
    rig.listed("trip")  # It waits for a leader.
    paid, text = host_on("first" if CONTROL else "second").call("charge", guest="trip", cents=900)
    check(paid or "despite" in text, "the charge failed for another reason")
    if paid:
        return f"the card has paid {rig.shop.paid('trip')} for a room of 300"


main(scenario)
