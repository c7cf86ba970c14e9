#!/usr/bin/env python3
"""A TypeScript tool sends `grant.sale`, which for a new sale is its token. The reply is lost, and the step is retried.

Right: one room stands, as in Python, where `grant.sale` reads the token. The control sends `readToken()`."""

from lib.rig import main


def scenario(rig):
    rig.shop.loses_reply = lambda call: call["what"] == "Harbour"
    rig.ts("plain", "sale_as_reference").expect("ended")
    if len(rooms := rig.shop.standing("trip", "book")) > 1:
        return f"{[room['what'] for room in rooms]} stand in one slot, and {len(rig.listed('trip'))} claims are listed"


main(scenario)
