"""Python SDK: two pairs of a retry's parallel calls get other answers in the other order.

A retry inherits a room and its charge. The calls of a pair start 10 ms apart.
  deposit  A booking that differs, and the same charge again, whose guard takes a new deposit. If the charge is first,
           the deposit is taken for the hotel that is refused.
  cancel   A booking that differs, and the cancel of the room. If the booking is first it is refused.

Right: the same answers in any order. The control runs one order twice."""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il

shop = il.Provider("shop", check=il.checks.fencing(lambda c: None), cancel=lambda c: il.Finding("cancelled"))


def tool(kind, price, before=None):
    async def call(grant):
        return grant.token

    return il.protect(provider=shop, intent=il.Intent(kind), amount=price, before=before)(call)


async def deposit():
    await tool("deposit", 50)()


async def trial(ledger, task, case, order):
    async with await ledger.begin(task, "book"):
        room = await tool("lodging", 300)()
        await tool("payment", 300)()
    async with await ledger.begin(task, "book") as retry:
        other = tool("payment", 300, deposit) if case == "deposit" else lambda: retry.cancel(room)
        first, second = [tool("lodging", 900), other][::order]
        started = asyncio.ensure_future(first())
        await asyncio.sleep(0.01)
        await asyncio.gather(started, second(), return_exceptions=True)
    return (await ledger.standing(task)).totals


async def play():
    ledger, wrong = il.AsyncLedger(), {}
    await ledger.set_provider(shop)
    await ledger.serve(shop)
    for case in "deposit", "cancel":
        one = await trial(ledger, f"{case}-1", case, 1)
        if one != (other := await trial(ledger, f"{case}-2", case, 1 if rig.CONTROL else -1)):
            wrong[case] = one, other
    return wrong and f"what stands with the booking first, and with it second: {wrong}"


def scenario():
    with rig.Cluster():
        return asyncio.run(play())


rig.main(scenario)
