#!/usr/bin/env python3
"""A host has one proxy for hotels and one for the bank. Ann has a room of 300. A call for three more nights for her at
600 has a bad date, or meets an outage. Bob's room is then booked, and Ann is charged 900.

Right: the charge is refused until it is confirmed. In the control Bob's room is booked before the failure."""

import os

from lib.rig import CONTROL, Host, check, in_each, main
from lib.shop import ROOM, mcp_config

STAY = {"hotel": "Harbour", "check_in": "2030-05-11", "check_out": "2030-05-14", "cents": 300}
MORE = {"hotel": "Harbour", "check_in": "2030-05-14", "check_out": "2030-05-17", "cents": 600}


def scenario(rig, trip):
    os.environ["XDG_CACHE_HOME"] = str(rig.cluster.folder)
    config, ann = mcp_config() | {"wait": "2s"}, f"ann-{trip}"
    config["tools"]["book"]["step"] = "lodging/{args.guest}"
    config["tools"]["charge"]["needs"] = [ROOM | {"subject": "{args.guest}"}]
    hotels, bank = Host(rig, config, trip), Host(rig, config | {"wait": "20s"}, trip)

    def book(guest):
        check(Host(rig, config | {"wait": "20s"}, trip).call("book", guest=guest, **STAY)[0], "a room was refused")

    book(ann)
    if CONTROL:
        book("bob")
    for node in (stopped := rig.cluster.nodes if trip == "outage" else []):
        rig.cluster.pause(node)
    booked, _ = hotels.call("book", guest=ann, **MORE | ({"check_out": "17 May"} if trip == "date" else {}))
    for node in stopped:
        rig.cluster.resume(node)
    check(not booked, "the further nights were booked")
    if not CONTROL:
        book("bob")
    bank.call("charge", guest=ann, cents=900)
    if paid := rig.shop.paid(ann):
        return f"{paid} is paid for a room of 300, and {len(rig.listed(trip))} are listed"


main(in_each(("date", "outage"), scenario))
