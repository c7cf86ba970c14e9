"""A shop with a room that can be swapped, and a charge that is priced from it."""

import intentledger as il

shop = il.Provider("shop", check=il.checks.fencing(lambda c: None), cancel=lambda c: il.Finding("cancelled"))


async def open_ledger():
    ledger = il.AsyncLedger()
    await ledger.set_provider(shop)
    await ledger.serve(shop)
    return ledger


@il.protect(provider=shop, intent=il.Intent("lodging"), amount=lambda price: price, if_differs="swap")
async def book(grant, price):
    return grant.token


@il.protect(provider=shop, intent=il.Intent("payment"), needs=[il.Intent("lodging")])
async def charge(grant):
    return grant.token and f"charged {grant.needs[0].amount}"
