"""After Differs, a retry asks for its room again with swap, and starts the charge that needs the room beside it.

Right: the charge waits for the swap's call, and is made. In the control the room is replaced."""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il

ROOM = il.Intent("lodging")
shop = il.Provider("shop", check=il.checks.fencing(lambda c: None), cancel=lambda c: il.Finding("cancelled"))


async def play():
    async def call(grant):
        await asyncio.sleep(1)
        return grant.token

    ledger = il.AsyncLedger()
    await ledger.set_provider(shop)
    await ledger.serve(shop)
    async with await ledger.begin("trip", "book") as first:
        await first.perform(ROOM, call, provider=shop, amount=300)
    async with await ledger.begin("trip", "book") as retry:
        await asyncio.gather(retry.perform(ROOM, call, provider=shop, amount=900), return_exceptions=True)
        room = retry.perform(ROOM, call, provider=shop, amount=900, if_differs="replace" if rig.CONTROL else "swap")
        charge = retry.perform(il.Intent("payment"), call, provider=shop, amount=900, needs=[ROOM])
        _, paid = await asyncio.gather(room, charge, return_exceptions=True)
    return isinstance(paid, il.Drift) and f"the charge is refused: {paid}"


def scenario():
    with rig.Cluster():
        return asyncio.run(play())


rig.main(scenario)
