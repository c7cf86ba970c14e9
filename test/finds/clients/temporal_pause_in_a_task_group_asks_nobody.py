#!/usr/bin/env python3
"""An async activity makes its charge in an `asyncio.TaskGroup`, and the charge's guard raises `Pause`. The script uses
`ActivityEnvironment`, as the manual does.

Right: the activity fails as a pause, whose approval then pays. The control uses `asyncio.gather`."""

import asyncio

from lib.rig import CONTROL, check, main
from lib.worker import connect, send

import intentledger as il


async def story(ledger):
    from temporalio import activity
    from temporalio.testing import ActivityEnvironment

    from intentledger.temporal import Pause, approval_for, as_step

    @activity.defn
    @as_step(ledger, task=lambda trip: trip, step="pay", approval=lambda approval: approval)
    async def arrange(trip: str, approval: str | None):
        def ask():
            if not approval:
                raise Pause("Pay 300?")

        terms = {"intent": il.Intent("payment"), "provider": "hotel", "purpose": "charge", "amount": 300}

        @il.protect(**terms, request=lambda: {"trip": trip}, before=ask)
        async def pay(grant):
            return send(grant)

        if CONTROL:
            await asyncio.gather(pay())
            return
        async with asyncio.TaskGroup() as group:
            group.create_task(pay())

    try:
        await ActivityEnvironment().run(arrange, "trip", None)
    except Pause as pause:
        await ActivityEnvironment().run(arrange, "trip", approval_for(pause))
    except ExceptionGroup as error:
        return f"the activity fails as {error!r}, which is no pause"


def scenario(rig):
    async def run():
        async with il.AsyncLedger() as ledger:
            return await story(ledger)

    connect()
    wrong = asyncio.run(run())
    check(wrong or rig.shop.paid("trip") == 300, "the yes has not paid")
    return wrong


main(scenario)
