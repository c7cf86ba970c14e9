#!/usr/bin/env python3
"""An activity's charge raises Pause in its guard to ask about 300. The price becomes 900, and the yes comes.

Right: nothing is sent. In the control the room that the charge needs has changed instead."""

from contextlib import suppress

from lib.rig import CONTROL, main
from lib.shop import book
from lib.worker import connect, send
from temporalio import activity
from temporalio.exceptions import ApplicationError
from temporalio.testing import ActivityEnvironment

import intentledger as il
from intentledger.temporal import Pause, approval_for, as_step

quote = {"cents": 300}


def ask(approval):
    if approval is None:
        raise Pause(f"Charge {quote['cents']}?")


@il.protect(
    provider="bank",
    intent=il.Intent("payment"),
    purpose="charge",
    needs=[il.Intent("lodging")],
    amount=lambda: quote["cents"],
    request=lambda: {"trip": "trip"},
    before=ask,
    currency="usd",
)
def charge(grant, approval):
    return send(grant)


def scenario(rig):
    other = rig.worker("python")
    other.must("trip", "book", book("Harbour", 300))
    pay = activity.defn(as_step(connect(), task="trip", step="pay", approval=lambda approval: approval)(charge))
    try:
        ActivityEnvironment().run(pay, None)
    except Pause as pause:
        approval = approval_for(pause)
    if CONTROL:
        other.must("trip", "change", book("Ritz", 900, if_differs="swap"))
    quote["cents"] = 900
    with suppress(ApplicationError):
        ActivityEnvironment().run(pay, approval)
    if paid := rig.shop.paid("trip"):
        return f"a yes to 300 has paid {paid}"


main(scenario)
