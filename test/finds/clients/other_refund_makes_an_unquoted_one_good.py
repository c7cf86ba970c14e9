#!/usr/bin/env python3
"""A step charges 300, and refunds two returns. The first refund's `amount` function raises, since its price list is down.
The step catches that, and makes the second refund.

Right: the step is unmet, since the first refund is still owed. In the control the bank declines that refund instead."""

from contextlib import suppress

from lib.rig import CONTROL, in_each, main
from lib.worker import connect, send

import intentledger as il


def in_python():
    def quote(case):
        if case == "return-1" and not CONTROL:
            raise ConnectionError("the price list is down")
        return 80 if case == "return-1" else 20

    card = {
        "provider": "bank",
        "intent": il.Intent("payment"),
        "currency": "usd",
        "request": lambda: {"trip": "python"},
    }
    charge = il.protect(**card, purpose="charge", amount=300)(lambda grant: send(grant))
    refund = il.protect(**card, purpose="refund", key=lambda case: case, amount=quote)(lambda grant, case: send(grant))

    def work(_):
        charge()
        for case in "return-1", "return-2":
            with suppress(ConnectionError, il.NotPerformed):
                refund(case)
        return True

    with suppress(il.Unmet):
        return connect().run("python", "book", work)


def scenario(rig, sdk):
    rig.shop.declines = lambda call: call["amount"] == 80
    task = "trip" if sdk == "ts" else sdk
    finished = rig.ts("plain", "unquoted_refund").expect("ended")["ok"] if sdk == "ts" else in_python()
    if finished and not rig.listed(task):
        return f"the step has finished with {rig.shop.paid(task)} paid where 200 is due, and nothing is listed"


main(in_each(["python", "ts"], scenario))
