#!/usr/bin/env python3
"""A host has one proxy for hotels and one for the bank. Ann has a room of 300. A call for three more nights for her at
600 fails, since it gives her name as `name` and not as `guest`. Bob's room is then booked, for other nights, and Ann is
charged 900.

Right: the charge is refused until it is confirmed. In the control Bob's room is booked before the failure."""

import os

from lib.rig import CONTROL, Host, check, main
from lib.shop import ROOM, mcp_config

STAY = {"hotel": "Harbour", "check_in": "2030-05-11", "check_out": "2030-05-14", "cents": 300}
MORE = {"hotel": "Harbour", "check_in": "2030-05-14", "check_out": "2030-05-17", "cents": 600}


def scenario(rig):
    os.environ["XDG_CACHE_HOME"] = str(rig.cluster.folder)
    config = mcp_config()
    config["tools"]["book"]["step"] = "lodging/{args.guest}"
    config["tools"]["charge"]["needs"] = [ROOM | {"subject": "{args.guest}"}]

    def book(guest):
        check(Host(rig, config, "trip").call("book", guest=guest, **STAY)[0], "a room was refused")

    book("ann")
    if CONTROL:
        book("bob")
    check(not Host(rig, config, "trip").call("book", name="ann", **MORE)[0], "the further nights were booked")
    if not CONTROL:
        book("bob")
    Host(rig, config, "trip").call("charge", guest="ann", cents=900)
    if paid := rig.shop.paid("ann"):
        return f"{paid} is paid for a room of 300, and {len(rig.listed('trip'))} are listed"


main(scenario)
