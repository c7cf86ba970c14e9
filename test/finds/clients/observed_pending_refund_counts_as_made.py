#!/usr/bin/env python3
"""The bank only accepts an observer's refund of 80, and the tool returns Pending. The bank then reports that it failed.

Right: the ledger has 300 paid, and a retry refunds. In the control a protected worker makes the refund."""

from contextlib import suppress

from lib.rig import CONTROL, in_each, main
from lib.shop import ROOM, book, card

import intentledger as il


def scenario(rig, sdk):
    protected, refunder = rig.worker(sdk), rig.worker(sdk, observing=not CONTROL)
    protected.must(sdk, "book", book("Harbour", 300), card("charge", 300, needs=[ROOM]))
    rig.shop.is_pending = lambda _: True
    if not refunder.run(sdk, "chat-1", card("refund", 80, key="return-1"))["ok"]:
        return None
    refunder.stop()
    (refund,) = rig.shop.made(sdk, "refund")
    rig.shop.sales[refund["sale"]]["paid"] += 80
    rig.shop.is_pending = lambda _: False
    with suppress(il.NotFound):
        il.Ledger().report(refund["token"], "ended", task=sdk)
    again = protected.run(sdk, "chat-2", card("refund", 80, key="return-1"), patience=3)
    if again["ok"] and rig.shop.paid(sdk) != 220 and not rig.listed(sdk):
        return "the failed refund is handed out as made, the bank keeps 300, and nothing is listed"


main(in_each(("python", "ts"), scenario))
