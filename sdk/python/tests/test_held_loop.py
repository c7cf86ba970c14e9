"""An async tool uses `grant.token` or `grant.charged`, which cannot await, while its ledger does not answer."""

import asyncio
import threading
import time

import pytest

import intentledger as il
from intentledger._core.cluster import Cluster
from intentledger._core.nodes import Nodes

pytestmark = pytest.mark.filterwarnings("ignore:grant.*holds up the event loop")
PAYMENT = il.Intent("payment")


class Outage:
    """Holds up the requests of every client, which then have no node unless `connected`."""

    def __init__(self, monkeypatch):
        self.over, self.connected, do, links = threading.Event(), False, Cluster.do, Nodes.links
        self.over.set()

        async def held(cluster, request, response, **options):
            began = time.monotonic()
            while not self.over.is_set() and time.monotonic() < began + 20:
                await asyncio.sleep(0.01)
            return await do(cluster, request, response, **options)

        monkeypatch.setattr(Cluster, "do", held)
        monkeypatch.setattr(Nodes, "links", lambda nodes: links(nodes) if self.connected or self.over.is_set() else [])

    def hiccup(self):
        self.connected = True
        self.over.clear()
        threading.Timer(1, self.over.set).start()


@pytest.fixture
def outage(monkeypatch):
    outage = Outage(monkeypatch)
    yield outage
    outage.over.set()


def run(task, work, **options):
    async def main():
        async with il.AsyncLedger() as client:
            return await client.run(task, "pay", work, lease=60, **options)

    return asyncio.run(main())


@pytest.mark.parametrize("case", ["token", "charged", "caught", "no majority"])
def test_an_outage_is_refused_and_the_retry_pays_once(ledger, task, bank, outage, case):
    async def charge(grant):
        if outages:
            outages.pop().over.clear()
        try:
            if case == "charged":
                grant.charged = 25
            return bank.charge(grant.token, 25)
        except il.Unavailable:
            if case == "caught":
                return "sorry"
            raise
        finally:
            outage.over.set()

    async def work(attempt):
        return (
            await attempt.perform(
                PAYMENT, charge, provider=bank.provider, amount=25, request="the bill", purpose="charge", currency="usd"
            )
        ).receipt

    outages, outage.connected = [outage], case == "no majority"
    with pytest.raises(il.Unavailable, match="await grant"):
        run(task, work)
    assert ledger.get_task(task).open == [] and not ledger.standing(task).effects and bank.total() == 0
    assert run(task, work) == "charged" and bank.total() == 25


def test_many_tools_hold_the_loop_up_only_once(task, bank, outage):
    async def main():
        async def charge(grant):
            await together.wait()
            outage.over.clear()
            began = time.monotonic()
            try:
                return bank.charge(grant.token, 25)
            finally:
                waits.append(time.monotonic() - began)
                if len(waits) == together.parties:
                    outage.over.set()

        async def pay(attempt):
            calls = [
                attempt.perform(
                    il.Intent("payment", str(i)),
                    charge,
                    provider=bank.provider,
                    request="the bill",
                    purpose="charge",
                    currency="usd",
                )
                for i in range(20)
            ]
            return await asyncio.gather(*calls, return_exceptions=True)

        together = asyncio.Barrier(20)
        async with il.AsyncLedger() as client, await client.begin(task, "pay", lease=60) as attempt:
            return await pay(attempt)

    waits = []
    assert {type(end) for end in asyncio.run(main())} == {il.Unavailable}
    assert sum(waits[1:]) < 5 and bank.total() == 0


@pytest.mark.parametrize("quote", [0, 20])
def test_a_call_that_went_without_its_token_stays_on_record(ledger, task, outage, quote):
    async def book(grant):
        outage.over.clear()
        try:
            grant.charged = 25
            return grant.token
        except il.Unavailable:
            return "sorry"
        finally:
            threading.Timer(1.5, outage.over.set).start()

    ledger.set_provider(il.Provider(task))
    with pytest.raises(il.Unresolved):
        run(
            task,
            lambda attempt: attempt.perform(
                PAYMENT, book, provider=task, amount=quote, request="the bill", purpose="charge", currency="usd"
            ),
            patience=0,
        )
    assert [(c.state, c.amount) for c in ledger.get_task(task).open] == [("in_doubt", 25)]


@pytest.mark.parametrize("needs_token", [False, True])
def test_a_price_in_an_outage_costs_no_call_its_receipt(ledger, task, outage, needs_token):
    async def charge(grant):
        outage.over.clear()
        try:
            grant.charged = 25
            return "charged"
        finally:
            outage.over.set()

    async def work(attempt):
        return (
            await attempt.perform(PAYMENT, charge, provider=task, request="the bill", purpose="charge", currency="usd")
        ).receipt

    ledger.set_provider(il.Provider(task, needs_token=needs_token))
    assert run(task, work, patience=0) == "charged" and ledger.standing(task).totals == {"payment": 25}


@pytest.mark.parametrize("kind", ["lookup", "idempotent"])
def test_a_batch_sends_each_item_once_across_a_hiccup(ledger, task, bank, outage, kind):
    async def book(grant):
        await asyncio.sleep({"ann": 0, "bob": 1.5}[grant.request])
        if grant.request == "ann" and outages:
            outages.pop().hiccup()
        grant.charged = 210
        sent.append((grant.token, grant.request))

    async def book_all(grants):
        return await asyncio.gather(*map(book, grants), return_exceptions=kind == "idempotent")

    async def work(attempt):
        seats = [il.Item(il.Intent("flight", who), request=who, amount=200) for who in ("ann", "bob")]
        await attempt.perform_all(seats, book_all, provider=task if kind == "lookup" else bank.provider)

    sent, outages = [], [outage]
    ledger.set_provider(il.Provider(task, check=il.checks.lookup(lambda _: None), late_call_bound=60))
    run(task, work)
    assert [who for _, who in sent] == ["ann", "bob"] and ledger.standing(task).totals == {"flight": 420}


def test_a_tool_adds_its_fee_once_across_a_hiccup(task, bank, outage):
    @il.protect(provider=bank.provider, intent=PAYMENT, amount=320, name="charge", purpose="charge", currency="usd")
    async def charge(grant, prices):
        if outages:
            outages.pop().hiccup()
        prices.append(20)
        return bank.charge(grant.token, sum(prices))

    outages = [outage]
    assert run(task, lambda _: charge([300])) == "charged" and bank.total() == 320


def test_a_batch_that_is_priced_in_an_outage_keeps_to_its_budget(ledger, task, bank, outage):
    async def pay(grants):
        outage.over.clear()
        threading.Timer(3, outage.over.set).start()
        for grant in grants:
            grant.charged = grant.request
        return [bank.charge(await grant.read_token(), grant.charged) for grant in grants]

    async def work(attempt):
        items = [
            il.Item(il.Intent("payment", str(cents)), request=cents, budget="trip", purpose="charge", currency="usd")
            for cents in (200, 900)
        ]
        await attempt.perform_all(items, pay, provider=bank.provider)

    ledger.set_task(task, budgets={"trip": 500})
    with pytest.raises(il.OverBudget):
        run(task, work)
    assert bank.total() == 0


@pytest.mark.parametrize("awaits", [False, True])
def test_a_batch_at_a_lookup_provider_gets_no_token_if_a_later_price_passes_its_budget(ledger, task, awaits):
    async def book(grants):
        for grant in grants:
            await grant.set_charged(grant.request)
        sent.append(await grants[0].read_token() if awaits else grants[0].token)
        return ["booked"] * 2

    async def work(attempt):
        seats = [il.Item(il.Intent("flight", str(n)), request=n, amount=200, budget="trip") for n in (200, 900)]
        await attempt.perform_all(seats, book, provider=airline)

    sent = []
    ledger.set_provider(airline := il.Provider(task, check=il.checks.lookup(lambda _: None), late_call_bound=0.05))
    ledger.serve(airline)
    ledger.set_task(task, budgets={"trip": 500})
    with pytest.raises(il.OverBudget):
        run(task, work, patience=15)
    assert sent == []


def test_a_batch_may_decline_the_item_that_passes_its_budget(ledger, task, bank):
    async def pay(grants):
        with pytest.raises(il.OverBudget):
            await grants[1].set_charged(900)
        return [bank.charge(await grants[0].read_token(), 200), il.Declined("too dear")]

    async def work(attempt):
        items = [
            il.Item(il.Intent("payment", who), request=who, amount=200, budget="trip", purpose="charge", currency="usd")
            for who in ("ann", "bob")
        ]
        await attempt.perform_all(items, pay, provider=bank.provider)

    ledger.set_task(task, budgets={"trip": 500})
    run(task, work, allow_undone=True)
    assert bank.total() == 200
