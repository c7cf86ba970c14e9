"""Python SDK: a retry's booking differs, and starts 10 ms before or after the cancel of the room that it inherits.

Right: the same answers in any order. If the booking is first it is refused. The control runs one order twice."""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il

shop = il.Provider("shop", check=il.checks.fencing(lambda c: None), cancel=lambda c: il.Finding("cancelled"))


async def call(grant):
    return grant.token


async def trial(ledger, task, order):
    def book(attempt, price):
        return attempt.perform(il.Intent("lodging"), call, provider=shop, amount=price)

    async with await ledger.begin(task, "book") as attempt:
        room = await book(attempt, 300)
    async with await ledger.begin(task, "book") as retry:
        first, second = [book(retry, 900), retry.cancel(room.token)][::order]
        started = asyncio.ensure_future(first)
        await asyncio.sleep(0.01)
        await asyncio.gather(started, second, return_exceptions=True)
    return (await ledger.standing(task)).totals


async def play():
    ledger = il.AsyncLedger()
    await ledger.set_provider(shop)
    await ledger.serve(shop)
    one, other = await trial(ledger, "one", 1), await trial(ledger, "other", 1 if rig.CONTROL else -1)
    return one != other and f"{one} stands with the booking first, and {other} with it second"


def scenario():
    with rig.Cluster():
        return asyncio.run(play())


rig.main(scenario)
