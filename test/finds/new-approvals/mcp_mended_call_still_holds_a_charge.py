#!/usr/bin/env python3
"""A host has one proxy for hotels and one for the bank. A booking leaves out its guest. The model corrects the call, and
it succeeds. The stay is then charged, with a tax of 10%.

Right: the charge goes, since the failure was made good. In the control the first call has a bad date instead."""

from kit import CONTROL, Host, check, main, shop

STAY = {"hotel": "Harbour", "check_in": "2030-05-11", "check_out": "2030-05-14", "cents": 300}


def scenario(rig):
    hotels, bank = (Host(rig, shop.mcp_config(), "trip") for _ in range(2))
    mistake = {"guest": "ann", "check_out": "14 May"} if CONTROL else {}
    check(not hotels.call("book", **STAY | mistake)[0], "the mistaken call went")
    check(hotels.call("book", guest="ann", **STAY)[0], "the room was refused")
    is_done, text = bank.call("charge", guest="ann", cents=330)
    if not is_done:
        return f"the charge is refused: {text:.90}"


main(scenario)
