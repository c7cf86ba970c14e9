#!/usr/bin/env python3
"""The capture of a Visa's hold is declined. The step releases it, holds an Amex, and is killed. Its retries try the
cards in the same order, and return the one that paid.

Right: the step's result is the Amex. In the control the first attempt is not killed."""

from lib.rig import CONTROL, main
from lib.shop import card
from lib.worker import connect, make

import intentledger as il

HOLDS = {name: card("hold", 300, what=name) for name in ("visa", "amex")}
CAPTURE, RELEASE = card("capture", 300, caught=True), card("release")


def work(attempt):
    for name, hold in HOLDS.items():
        make(attempt, "trip", hold)
        try:
            make(attempt, "trip", CAPTURE)
            return name
        except il.NotPerformed:
            make(attempt, "trip", RELEASE)
    return None


def scenario(rig):
    rig.shop.declines = lambda call: call["purpose"] == "capture" and rig.shop.sales[call["sale"]]["what"] == "visa"
    ledger, result = connect(), None
    if not CONTROL:
        first = rig.worker("python")
        calls = HOLDS["visa"], CAPTURE, RELEASE, HOLDS["amex"], {"dies": True}
        first.answer(first.start("trip", "pay", *calls, lease=1))
    for _ in range(4):
        try:
            result = ledger.run("trip", "pay", work)
        except il.Refused as refusal:
            print(f"  {refusal!r}")
    if result != "amex":
        return f"the result is {result}, and {[(s['what'], s['paid']) for s in rig.shop.standing('trip', 'hold')]} paid"


main(scenario)
