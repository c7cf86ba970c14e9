"""Coroutines that use `grant.token` and `grant.charged`, and await neither."""

import asyncio
import threading

import pytest

import intentledger as il
from intentledger._core.cluster import Cluster

pytestmark = pytest.mark.filterwarnings("ignore:.*holds up the event loop")


@pytest.fixture
def outage(monkeypatch):
    """Holds back the Marks of tools that are running. Its end is set from the tools' own loop, so that must run."""
    do, over = Cluster.do, threading.Event()

    async def hold_marks(self, request, response, **options):
        if type(request).__name__ == "MarkRequest" and not getattr(request, "started", False):
            async with asyncio.timeout(30):
                while not over.is_set():
                    await asyncio.sleep(0.01)
        return await do(self, request, response, **options)

    monkeypatch.setattr(Cluster, "do", hold_marks)
    return over


def pay_all(task, provider, prices, outage):
    """Pays each price in a task with a budget of 500. Returns the prices that were sent, and the results."""
    started, sent = set(), []

    async def pay(client, price):
        async def charge(grant):
            started.add(price)
            grant.charged = price
            sent.append((grant.token, price))
            return price

        await client.set_task(name := f"{task}-{price}", budgets={"travel": 500})
        terms = {"provider": provider, "amount": 1, "budget": "travel"}
        return await client.step(name, "pay", lease=60).perform(il.Intent("payment"), charge, **terms)

    async def main():
        async with il.AsyncLedger() as client:
            paying = asyncio.gather(*(pay(client, price) for price in prices), return_exceptions=True)
            while len(started) < len(prices) and not paying.done():
                await asyncio.sleep(0.01)
            outage.set()
            return await paying

    results = asyncio.run(main())
    return sorted(price for _, price in sent), results


@pytest.mark.parametrize("kind", ["idempotent", "fencing", "lookup"])
def test_in_an_outage_they_neither_stop_the_loop_nor_pass_a_budget(ledger, task, bank, hotel, outage, kind):
    air = il.Provider(f"air-of-{task}", check=il.checks.lookup(lambda _: None), late_call_bound=0.1)
    ledger.set_provider(air)
    ledger.serve(air)
    provider = {"idempotent": bank.provider, "fencing": hotel.provider, "lookup": air}[kind]
    fitting = list(range(100, 120))
    sent, (too_dear, *rest) = pay_all(task, provider, [900, *fitting], outage)
    assert (sent, type(too_dear), rest) == (fitting, il.OverBudget, fitting)
    assert ledger.standing(f"{task}-119").totals == {"payment": 119}
