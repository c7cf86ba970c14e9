#!/usr/bin/env python3
"""A Temporal activity makes its charge in an `asyncio.TaskGroup`, and its guard raises `Pause` about 300. The price
rises to 900 before the yes.

Right: the activity fails with the type "Stale", and is not retried. The control uses `asyncio.gather`."""

import asyncio

from kit import CONTROL, check, il, main, worker


async def story(ledger):
    from temporalio import activity
    from temporalio.exceptions import ApplicationError
    from temporalio.testing import ActivityEnvironment

    from intentledger.temporal import Pause, approval_for, as_step

    @activity.defn
    @as_step(ledger, task="trip", step="pay", approval=lambda approval: approval)
    async def arrange(price: int, approval: str | None):
        def ask():
            if not approval:
                raise Pause(f"Pay {price}?")

        terms = {"intent": il.Intent("payment"), "provider": "hotel", "purpose": "charge", "amount": price}

        @il.protect(**terms, request=lambda: {"trip": "trip"}, before=ask)
        async def pay(grant):
            return worker.send(grant)

        if CONTROL:
            await asyncio.gather(pay())
            return
        async with asyncio.TaskGroup() as group:
            group.create_task(pay())

    async def failure(*args):
        try:
            await ActivityEnvironment().run(arrange, *args)
        except Exception as error:
            return error

    check(isinstance(pause := await failure(300, None), Pause), "nobody was asked")
    for _ in range(3):
        if isinstance(error := await failure(900, approval_for(pause)), ApplicationError) and error.type == "Stale":
            return None
    return f"each try fails as {error!r:.110}, which Temporal retries"


def scenario(rig):
    async def run():
        async with il.AsyncLedger() as ledger:
            return await story(ledger)

    worker.connect()
    return asyncio.run(run())


main(scenario)
