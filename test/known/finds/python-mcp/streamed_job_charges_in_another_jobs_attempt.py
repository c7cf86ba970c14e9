"""Python SDK: two jobs that yield their progress from inside `with ledger.begin(...)` share one current attempt.

Each job is a generator: it yields a line, charges 100 with a protected tool, and finishes its step. One thread
advances both in turn. The first job's charge is then recorded in the second's task, and the second is handed that
receipt. The same is done with two async generators in one task.

Right: each order is charged once, and in its own task; or a job is refused. In the control one job ends before the
other begins."""

import asyncio
import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il

charges = []
protect = il.protect(provider="bank", intent=il.Intent("payment"), amount=lambda cents: cents)


@protect
def charge(grant, cents):
    charges.append(grant.token)
    return grant.token


@protect
async def charge_async(grant, cents):
    charges.append(grant.token)
    return grant.token


def blocking(orders):
    def job(order):
        with ledger.begin(order, "pay") as attempt:
            yield "paying"
            yield attempt.finish(charge(100))

    ledger = il.Ledger()
    list((itertools.chain if rig.CONTROL else itertools.zip_longest)(*map(job, orders)))


async def awaiting(orders):
    async def job(order):
        async with await ledger.begin(order, "pay") as attempt:
            yield "paying"
            yield await attempt.finish(await charge_async(100))

    ledger = il.AsyncLedger()
    first, second = map(job, orders)
    for turn in [first] * 3 + [second] * 3 if rig.CONTROL else [first, second] * 3:
        await anext(turn, None)


def scenario():
    wrong = []
    with rig.Cluster():
        ledger = il.Ledger()
        ledger.set_provider(il.Provider("bank"))
        for name, both in (("blocking", blocking), ("asyncio", lambda orders: asyncio.run(awaiting(orders)))):
            orders = [f"{name}-order-1", f"{name}-order-2"]
            charges.clear()
            try:
                both(orders)
            except il.LedgerError as error:
                rig.need(not rig.CONTROL, repr(error))
                print(f"{name}: refused with {error!r}")
                continue
            totals = [ledger.standing(order).totals for order in orders]
            print(f"{name}: both steps finished, with {len(charges)} charges at the bank, and the totals {totals}")
            if len(charges) != 2 or totals != [{"payment": 100}] * 2:
                wrong.append(f"{name}: two orders finished as paid, with {len(charges)} charge")
    return "; ".join(wrong)


rig.main(scenario)
