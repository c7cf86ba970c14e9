#!/usr/bin/env python3
"""A room's capture is declined on the employer's card. The step cancels that hold, and charges the traveller in full.

Right: the step finishes, since its room is paid. The control names both payments alike."""

from kit import CONTROL, ROOM, il, main, outcome, tool, worker


def scenario(rig):
    ledger, employer = worker.connect(), il.Intent("payment", "employer")
    book, hold, capture = tool("book"), tool("hold", employer, needs=[ROOM]), tool("capture", employer)
    charge = tool("charge", employer if CONTROL else il.Intent("payment", "traveller"), needs=[ROOM])

    def work(attempt):
        book(300)
        hold(300)
        try:
            return capture(300)
        except il.NotPerformed:
            attempt.cancel(rig.shop.made("trip", "hold")[-1]["token"])
            return charge(300)

    rig.shop.declines = lambda call: call["purpose"] == "capture"
    if all(isinstance(outcome(ledger.run, "trip", "book", work), Exception) for _ in range(4)):
        holds = len(rig.shop.made("trip", "hold"))
        return f"{rig.shop.paid('trip')} of 300 is paid, and four tries have failed, with {holds} holds"


main(scenario)
