"""C705. A host has one proxy for hotels and one for the bank. A room of 300 is paid, and 100 is refunded as goodwill. The hotel declines
a further night, and the turn's next call adds its 100 to the charge.

Right: the addition is refused until it is confirmed. In the control the goodwill is 90."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients"))
from lib.rig import CONTROL, Host, check, main
from lib.shop import TOOLS, mcp_config


def scenario(rig):
    config, serve, goodwill = mcp_config(), rig.shop._tool, 90 if CONTROL else 100
    TOOLS["charge_more"] = TOOLS["refund"]
    config["tools"]["charge_more"] = config["tools"]["refund"] | {"purpose": "add"}
    rig.shop._tool = lambda name, args: serve("add" if name == "charge_more" else name, args)
    rig.shop.declines = lambda call: call["sale"] == "S1"
    hotels, bank = Host(rig, config, "trip"), Host(rig, config, "trip")
    hotels.call("book", guest="ann", hotel="Harbour", check_in="2030-05-11", check_out="2030-05-14", cents=300)
    check(bank.call("charge", guest="ann", cents=300)[0], "the room was not paid")
    check(bank.call("refund", id="S2", key="goodwill", cents=goodwill)[0], "nothing was refunded")
    hotels.call("add", id="S1", key="night-4", check_in="2030-05-11", check_out="2030-05-15", cents=100)
    check(rig.shop.barred, "the hotel declined nothing")
    bank.call("charge_more", id="S2", key="night-4", cents=100)
    if (paid := rig.shop.paid("ann")) != 300 - goodwill:
        return f"{paid} is paid where {300 - goodwill} is due, and {len(rig.listed('trip'))} are listed"


main(scenario)
