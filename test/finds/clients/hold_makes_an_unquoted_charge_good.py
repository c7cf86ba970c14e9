#!/usr/bin/env python3
"""A step books a room of 300. Its charge's `amount` function raises, since the exchange rates are down. The step catches
that, and only holds the card.

Right: the step is unmet, since a hold is no payment. In the control the bank declines the charge instead."""

from contextlib import suppress

from lib.rig import CONTROL, in_each, main
from lib.shop import book, card
from lib.worker import connect, perform, send

import intentledger as il


def in_python():
    def quote():
        if not CONTROL:
            raise ConnectionError("the rates are down")
        return 300

    terms = {"purpose": "charge", "currency": "usd", "amount": quote, "request": lambda: {"trip": "python"}}
    charge = il.protect(provider="bank", intent=il.Intent("payment"), **terms)(lambda grant: send(grant))

    def work(attempt):
        perform(attempt, "python", book("Harbour", 300))
        with suppress(ConnectionError, il.NotPerformed):
            return charge()
        return perform(attempt, "python", card("hold", 1))

    with suppress(il.Unmet):
        return connect().run("python", "book", work)


def scenario(rig, sdk):
    rig.shop.declines = lambda call: call["purpose"] == "charge"
    task = "trip" if sdk == "ts" else sdk
    finished = rig.ts("plain", "unquoted_charge").expect("ended")["ok"] if sdk == "ts" else in_python()
    if finished and not rig.listed(task):
        return f"the step has finished with {rig.shop.paid(task)} paid, and nothing is listed"


main(in_each(["python", "ts"], scenario))
