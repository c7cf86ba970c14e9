"""Steps of one call. What they share with the other SDKs is in test/conformance."""

import asyncio
import functools
import threading

import pytest
from conftest import eventually
from temporalio.exceptions import ApplicationError
from temporalio.testing import ActivityEnvironment

import intentledger as il
from intentledger._core.cluster import Cluster
from intentledger.temporal import as_step

ROOM = il.Intent("lodging")


@pytest.fixture
def writes(monkeypatch):
    do, sent = Cluster.do, []

    async def noting(self, request, response, **options):
        if hasattr(request, "attempt") or hasattr(request, "attempt_id"):
            sent.append(type(request).__name__.removesuffix("Request"))
        return await do(self, request, response, **options)

    monkeypatch.setattr(Cluster, "do", noting)
    return sent


def test_only_a_provider_that_repeats_costs_a_mark(ledger, task, hotel, bank, writes):
    book = il.protect(provider=hotel.provider.name, intent=ROOM, name="book")(hotel.book)
    assert ledger.step(task, "hotel").call(book, "the Harbour") == "the Harbour"
    assert writes == ["Begin", "Commit"]
    ledger.step(task, "pay").perform(
        il.Intent("payment"),
        lambda g: bank.charge(g.token, 5),
        provider=bank.provider,
        request="the bill",
        purpose="charge",
        currency="usd",
    )
    assert writes[2:] == ["Begin", "Mark", "Commit"]


def test_an_activity_that_is_a_protected_tool_takes_two_writes(ledger, task, hotel, writes):
    activity = as_step(ledger, task=task, step="hotel")(
        il.protect(provider=hotel.provider, intent=ROOM, name="activity")(hotel.book)
    )
    assert ActivityEnvironment().run(activity, "the Harbour") == "the Harbour"
    assert writes == ["Begin", "Commit"]
    assert ActivityEnvironment().run(activity, "the Harbour") == "the Harbour"
    with pytest.raises(ApplicationError, match="DIFFERS"):
        ActivityEnvironment().run(activity, "the Station")


@pytest.mark.parametrize("before", [None, lambda: True], ids=["plain", "guarded"])
def test_a_finished_step_hands_its_receipt_to_no_other_call(ledger, task, bank, before):
    terms = {"purpose": "charge", "currency": "usd", "amount": lambda cents: cents, "before": before}

    @il.protect(provider=bank.provider, intent=il.Intent("payment"), name="pay", **terms)
    def pay(grant, cents):
        return bank.charge(grant.token, cents) and f"paid {cents}"

    assert [ledger.step(task, "pay").call(pay, 300) for _ in range(2)] == ["paid 300"] * 2
    with pytest.raises(il.Differs):
        ledger.step(task, "pay").call(pay, 450)
    assert bank.total() == 300


@pytest.mark.parametrize("before", [None, lambda: True], ids=["plain", "guarded"])
def test_nor_to_another_call_that_is_priced_from_its_needs(ledger, task, hotel, bank, before):
    room = {"purpose": "book", "currency": "usd", "amount": 300, "request": "a room"}
    ledger.step(task, "hotel").perform(ROOM, hotel.book, provider=hotel.provider, **room)
    terms = {"purpose": "charge", "currency": "usd", "needs": [ROOM], "amount": il.total, "before": before}

    @il.protect(provider=bank.provider, intent=il.Intent("payment"), name="pay", **terms)
    def pay(grant, card):
        return bank.charge(grant.token, grant.amount) and card

    assert [ledger.step(task, "pay").call(pay, "visa") for _ in range(2)] == ["visa"] * 2
    with pytest.raises(il.Differs):
        ledger.step(task, "pay").call(pay, "amex")


def test_a_request_that_comes_from_the_needs_takes_an_input_and_is_compared_by_its_slot(ledger, task, hotel):
    def confirm(guest, job="confirm"):
        terms = {"provider": hotel.provider, "needs": [ROOM], "request": lambda needs: needs[0].receipt}
        step = ledger.step(task, "mail", input=job)
        return step.perform(il.Intent("mail", guest), lambda g: hotel.book(g, guest), **terms)

    ledger.step(task, "hotel").perform(ROOM, hotel.book, provider=hotel.provider, request="a room")
    with pytest.raises(il.Conflict, match="give the step an input"):
        confirm("ann", job=None)
    assert confirm("ann") == confirm("ann") == "ann"
    with pytest.raises(il.Differs):
        confirm("bob")


def test_a_call_that_cannot_be_worked_out_gets_no_receipt_without_an_input(ledger, task, hotel):
    carts = {"a": "a room"}
    book = il.protect(provider=hotel.provider, intent=ROOM, request=lambda room: carts[room])(hotel.book)
    ledger.step(task, "hotel", input="a").call(book, "a")
    carts.clear()
    assert ledger.step(task, "hotel", input="a").call(book, "a") == "a"
    with pytest.raises((KeyError, il.Invalid), match="`input`"):
        ledger.step(task, "hotel").call(book, "b")
    with pytest.raises(il.Invalid):  # Only the ledger refuses this one.
        ledger.step(task, "hotel").perform(ROOM, hotel.book, provider=hotel.provider, request="b", exclusive=True)


def test_another_decorator_runs_before_the_claim(ledger, task, hotel):
    book = il.protect(provider=hotel.provider, intent=ROOM, name="book")(hotel.book)

    @functools.wraps(book)
    def checked(room):
        return book(f"{room}, with {len(ledger.get_task(task).open)} claims open")

    with pytest.raises(il.Invalid, match="give the step an `input`"):
        ledger.step(task, "hotel").call(checked, "a room")
    assert ledger.step(task, "hotel", input="a room").call(checked, "a room") == "a room, with 0 claims open"


def test_a_fenced_call_without_its_token_is_listed(ledger, task, hotel):
    ledger.step(task, "hotel").perform(ROOM, lambda _: "sold out", provider=hotel.provider, request="a room")
    assert [claim.loose_ends for claim in ledger.get_task(task).open] == [["contradicted"]]


def test_an_unanswered_begin_holds_no_slot(ledger, task, monkeypatch):
    do, granted = Cluster.do, threading.Event()

    async def lose_the_first_grant(self, request, response, **options):
        answer = await do(self, request, response, **options)
        if hasattr(request, "attempt_id") and not granted.is_set():
            granted.set()
            await asyncio.sleep(60)
        return answer

    async def main():
        async with il.AsyncLedger() as client:
            step = client.step(task, "hotel", lease=600)
            booking = asyncio.create_task(step.perform(ROOM, pytest.fail, provider=task, request="a room"))
            assert await asyncio.to_thread(granted.wait, 30)
            assert len(ledger.get_task(task).open) == 1
            booking.cancel()
            await asyncio.to_thread(eventually, lambda: not ledger.get_task(task).open)

    ledger.set_provider(il.Provider(task))
    monkeypatch.setattr(Cluster, "do", lose_the_first_grant)
    asyncio.run(main())


def test_its_tool_runs_in_its_attempt(ledger, task, hotel):
    def book(grant):
        il.Attempt.current().perform(il.Intent("taxi"), hotel.book, provider=hotel.provider, request="a room")
        return hotel.book(grant, il.Attempt.current().step)

    async def abook(grant):
        return hotel.book(grant, await il.AsyncAttempt.current().decide("table", "a window"))

    async def main():
        async with il.AsyncLedger() as client:
            return await client.step(task, "dinner").perform(
                il.Intent("dinner"), abook, provider=hotel.provider, request="a room"
            )

    for _ in range(2):
        assert ledger.step(task, "hotel").perform(ROOM, book, provider=hotel.provider, request="a room") == "hotel"
        assert asyncio.run(main()) == "a window"
    assert len(hotel.rooms) == 3
