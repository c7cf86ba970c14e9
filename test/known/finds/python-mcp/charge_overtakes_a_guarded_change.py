"""Python: once nothing is owed, a charge still overtakes a change, and pays for what is then cancelled.

In a retry the flight's change starts first, and has a guard of 30 ms. The deposit is repeated, and then the fare is
paid.

Right: the fare is 700. In the control the fare starts 0.5 s later."""

import asyncio
import logging
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il
from shop import open_ledger, shop


@il.protect(provider=shop, intent=lambda kind: il.Intent(kind), amount=lambda price: price, if_differs="replace")
async def book(grant, kind, price):
    return grant.token


@il.protect(
    provider=shop,
    intent=il.Intent("flight"),
    amount=lambda price: price,
    if_differs="replace",
    before=lambda: asyncio.sleep(0.03),
)
async def guarded(grant, price):
    return grant.token


@il.protect(provider=shop, intent=il.Intent("payment", "deposit"))
async def deposit(grant):
    return grant.token


@il.protect(provider=shop, intent=il.Intent("payment", "fare"), needs=[il.Intent("flight")])
async def fare(grant):
    return grant.token and grant.needs[0].amount


async def later(seconds):
    await asyncio.sleep(0.5 if rig.CONTROL else seconds)
    return await fare()


async def guard():
    async def rest():
        await deposit()
        return await later(0.005)

    return (await asyncio.gather(guarded(700), rest()))[1]


async def play():
    ledger, paid = await open_ledger(), {}
    for case in (guard,):
        for i in range(12):
            task = f"{case.__name__}{i}"
            await ledger.run(task, "first", lambda _: asyncio.gather(book("lodging", 300), book("flight", 100)))
            async with await ledger.begin(task, "upgrade"):
                await deposit()
            async with await ledger.begin(task, "upgrade"):
                paid.setdefault(case.__name__, []).append(await case())
    print(paid)
    return any(set(fares) != {700} for fares in paid.values()) and paid


def scenario():
    logging.disable(logging.WARNING)
    with rig.Cluster():
        return asyncio.run(play())


rig.main(scenario)
