"""Python SDK: a retry that gathers a charge and a booking pays for the hotel that it is refused.

A retry inherits a room of 300, and runs `asyncio.gather(pay(900), book(900))`. The booking is refused as Differs.
  guard    The booking has a `before` that takes 0.2 s. This is T3, which was fixed only in Go and TypeScript.
  replace  No guard. The first attempt had also paid 300, and `pay` has if_differs="replace".

Right (K23; python-sdk.md: "it cannot pay for a hotel that it failed to book. Calls that start within 50 ms of each
other get
the same answers in any order"): the charge is Drift. The control has no guard, and no earlier charge."""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il


async def play():
    made, wrong = {}, []
    shop = il.Provider(
        "shop", check=il.checks.fencing(lambda c: made.get(c.token)), cancel=lambda c: il.Finding("cancelled")
    )
    ledger = il.AsyncLedger()
    await ledger.set_provider(shop)
    await ledger.serve(shop)
    for case in ["plain"] if rig.CONTROL else ["guard", "replace"]:

        async def policy():
            await asyncio.sleep(0.2)

        @il.protect(
            provider=shop,
            intent=il.Intent("lodging"),
            amount=lambda price: price,
            before=policy if case == "guard" else None,
        )
        async def book(grant, price):
            return made.setdefault(grant.token, price)

        @il.protect(provider=shop, intent=il.Intent("payment"), amount=lambda price: price, if_differs="replace")
        async def pay(grant, price):
            return made.setdefault(grant.token, price)

        async with await ledger.begin(case, "book"):  # It ends unfinished.
            await book(300)
            if case == "replace":
                await pay(300)
        async with await ledger.begin(case, "book"):
            paid, booked = await asyncio.gather(pay(900), book(900), return_exceptions=True)
        rig.need(isinstance(booked, il.Differs), f"the booking got {booked!r}")
        if paid == 900:
            wrong.append(f"{case}: {(await ledger.standing(case)).totals}")
    return wrong and f"the booking was refused, and its charge was made: {wrong}"


def scenario():
    with rig.Cluster():
        return asyncio.run(play())


rig.main(scenario)
