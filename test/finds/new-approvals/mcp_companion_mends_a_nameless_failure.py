#!/usr/bin/env python3
"""A host has one proxy for hotels and one for the bank. Ann has a room of 300. A call for three more nights for her at
600 fails, since it gives her name as `name` and not as `guest`. Bob's room is booked for those same nights, and Ann is
charged 900.

Right: the charge is refused until it is confirmed. In the control Bob's room is for other nights."""

import os

from kit import CONTROL, Host, check, main, shop

STAY = {"hotel": "Harbour", "check_in": "2030-05-11", "check_out": "2030-05-14", "cents": 300}
MORE = {"hotel": "Harbour", "check_in": "2030-05-14", "check_out": "2030-05-17", "cents": 600}


def scenario(rig):
    os.environ["XDG_CACHE_HOME"] = str(rig.cluster.folder)
    config = shop.mcp_config()
    config["tools"]["book"]["step"] = "lodging/{args.guest}"
    config["tools"]["charge"]["needs"] = [shop.ROOM | {"subject": "{args.guest}"}]

    def call(tool, **arguments):
        return Host(rig, config, "trip").call(tool, **arguments)[0]

    check(call("book", guest="ann", **STAY), "Ann's room was refused")
    check(not call("book", name="ann", **MORE), "the further nights were booked")
    check(call("book", guest="bob", **(STAY if CONTROL else MORE)), "Bob's room was refused")
    call("charge", guest="ann", cents=900)
    if paid := rig.shop.paid("ann"):
        return f"{paid} is paid for a room of 300, and {len(rig.listed('trip'))} are listed"


main(scenario)
