"""The kit with which authors test their own names."""

import asyncio
import contextlib
import itertools
import os
import re
import socket
import subprocess
import sys
import threading
import uuid

import pytest
from conftest import ROOT

import intentledger as il
from intentledger._core.leases import Lease
from intentledger._core.link import Link
from intentledger.testing import LocalLedger

FAULTS = ["crash_and_retry", "freeze_and_retry"]
LODGING = il.Intent("lodging")


@pytest.fixture(scope="module")
def local(binary):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("INTENTLEDGER_BIN", str(binary))
        with LocalLedger() as local:
            yield local


@pytest.fixture
def hotels(local, task):
    return local.fake_provider(f"hotels-of-{task}")


def blocking_agent(hotels, names):
    """`names(hotel)` gives the task, the step and the intent."""

    def agent(ledger, hotel):
        task, step, intent = names(hotel)

        def book(grant):
            return hotels.act(grant.token, hotel)

        def work(attempt):
            return attempt.perform(intent, book, provider=hotels.provider, request=hotel, if_differs="keep").receipt

        return ledger.run(task, step, work, lease=600)  # A kit that waited for the lease would time out.

    return agent


def async_agent(hotels, names, lease=600):
    async def agent(ledger, hotel):
        task, step, intent = names(hotel)

        @il.protect(provider=hotels.provider, intent=intent, if_differs="keep", name="book")
        async def book(grant, hotel):
            return hotels.act(grant.token, hotel)

        return await ledger.run(task, step, lambda _: book(hotel), lease=lease)

    return agent


@pytest.mark.parametrize("make_agent", [blocking_agent, async_agent])
@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(
    ("at", "stands"), [("before_call", "Station"), ("after_call", "Harbour"), ("after_commit", "Harbour")]
)
def test_a_good_name_books_once(local, hotels, task, make_agent, fault, at, stands):
    agent = make_agent(hotels, lambda _: (task, "hotel", LODGING))
    assert getattr(local, fault)(agent, "Harbour", "Station", at=at) == stands
    assert hotels.standing() == [stands]


@pytest.mark.parametrize("make_agent", [blocking_agent, async_agent])
@pytest.mark.parametrize("fault", FAULTS)
def test_a_task_named_after_its_run_books_twice(local, hotels, make_agent, fault):
    agent = make_agent(hotels, lambda _: (f"run-{uuid.uuid4()}", "hotel", LODGING))
    getattr(local, fault)(agent, "Harbour", "Station")
    assert hotels.standing() == ["Harbour", "Station"]


@pytest.mark.parametrize("fault", FAULTS)
def test_an_intent_named_after_the_choice_books_twice(local, hotels, task, fault):
    agent = blocking_agent(hotels, lambda hotel: (task, "hotel", il.Intent(f"book_{hotel}")))
    with pytest.raises(il.Drift):
        getattr(local, fault)(agent, "Harbour", "Station")
    assert hotels.standing() == ["Harbour", "Station"]


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(
    ("at", "made", "committed"), [("before_call", 1, 1), ("after_call", 2, 1), ("after_commit", 2, 2)]
)
def test_the_run_halts_exactly_at_its_point(local, hotels, task, fault, at, made, committed):
    def agent(ledger, guests):
        with ledger.begin(task, "rooms") as attempt:
            for guest in guests:
                attempt.perform(
                    il.Intent("lodging", guest),
                    lambda g: hotels.act(g.token, 0),
                    provider=hotels.provider,
                    request="a room",
                )
            return len(hotels.standing()), [claim.state for claim in attempt.earlier].count("committed")

    assert getattr(local, fault)(agent, ["a", "b", "c"], [], at=at, call=2) == (made, committed)


def test_a_first_run_whose_grant_finds_its_lease_unconfirmed_waits_for_the_renewal(local, hotels, task, monkeypatch):
    looks, holds = itertools.count(), Lease.holds

    def agent(ledger, hotel):
        with ledger.begin(task, "hotel") as attempt:
            monkeypatch.setattr(Lease, "holds", lambda lease: next(looks) > 2 and holds(lease))
            options = {"provider": hotels.provider, "request": "a room"}
            return attempt.perform(LODGING, lambda g: hotels.act(g.token, hotel), **options).receipt

    assert local.crash_and_retry(agent, "Harbour", "Station") == "Harbour"


def test_a_frozen_run_makes_its_call_after_the_retry(local, hotels, task):
    events = []

    def agent(ledger, hotel):
        def book(grant):
            token = grant.token
            events.append(f"sent {hotel}")
            return hotels.act(token, hotel)

        return ledger.run(
            task, "hotel", lambda a: a.perform(LODGING, book, provider=hotels.provider, request="a room").receipt
        )

    local.freeze_and_retry(agent, "Harbour", "Station", at="before_call")
    assert events == ["sent Station", "sent Harbour"]
    assert hotels.standing() == ["Station"]


@pytest.mark.parametrize(
    ("fault", "booked"), [("crash_and_retry", ["Station"]), ("freeze_and_retry", ["Station", "Harbour"])]
)
def test_a_provider_that_is_only_searched_takes_a_call_that_outlasts_its_bound(local, task, fault, booked):
    rooms = {}
    local.serve(il.Provider(task, check=il.checks.lookup(lambda claim: rooms.get(claim.token)), late_call_bound=0.1))

    @il.protect(provider=task, intent=LODGING, name="book")
    def book(grant, hotel):
        return rooms.setdefault(grant.token, hotel)

    def agent(ledger, hotel):
        return ledger.run(task, "hotel", lambda _: book(hotel))

    getattr(local, fault)(agent, "Harbour", "Station", at="before_call")
    assert list(rooms.values()) == booked


@pytest.mark.parametrize("at", ["before_call", "after_call", "after_commit"])
def test_a_crashed_run_is_not_unwound_until_the_ledger_closes(local, task, at):
    handled, unwound = [], []

    def agent(ledger, hotel):
        try:
            return blocking_agent(hotels, lambda _: (task, "hotel", LODGING))(ledger, hotel)
        except Exception as error:
            handled.append(error)
        finally:
            unwound.append(hotel)

    with LocalLedger() as own:
        hotels = own.fake_provider("hotels")
        own.crash_and_retry(agent, "Harbour", "Station", at=at)
        assert unwound == ["Station"]
    assert (handled, unwound) == ([], ["Station", "Harbour"])


@pytest.mark.parametrize("fault", FAULTS)
def test_a_halted_run_that_serves_its_provider_takes_no_check(local, task, fault, monkeypatch):
    rooms, checked_by = {}, []
    monkeypatch.setattr(Link, "_abandon", lambda *_: None)  # As if the node heard of that only after the halt.

    def agent(ledger, hotel):
        def find(claim):
            checked_by.append(hotel)
            return rooms.get(claim.token)

        provider = il.Provider(task, check=il.checks.fencing(find), chore_timeout=600)
        ledger.set_provider(provider)
        ledger.serve(provider)
        room = il.protect(provider=provider, intent=LODGING, name="book")(
            lambda grant: rooms.setdefault(grant.token, hotel)
        )
        return ledger.run(task, "hotel", lambda _: room())

    assert getattr(local, fault)(agent, "Harbour", "Station") == "Harbour"
    assert checked_by == ["Station"]


@pytest.mark.parametrize("fault", FAULTS)
def test_parallel_steps_halt_together(local, hotels, task, fault):
    async def agent(ledger, hotel):
        guests = [il.Intent("lodging", f"guest-{n}") for n in range(4)]
        # The kit cannot end a lease whose Begin is still on its way, so these are short.
        runs = [async_agent(hotels, lambda _, guest=guest: (task, guest.subject, guest), lease=5) for guest in guests]
        return await asyncio.gather(*(run(ledger, hotel) for run in runs))

    results = getattr(local, fault)(agent, "Harbour", "Station")
    assert "Harbour" in results
    assert sorted(hotels.standing()) == sorted(results)


@pytest.mark.parametrize("fault", FAULTS)
def test_a_step_that_is_never_retried_is_listed_as_dead(local, hotels, task, fault):
    agent = blocking_agent(hotels, lambda hotel: (task, hotel, il.Intent(hotel)))
    getattr(local, fault)(agent, "Harbour", "Station", at="after_commit")
    assert [claim.loose_ends for claim in local.ledger.get_task(task).open] == [["step_died"]]


@pytest.mark.parametrize("fault", FAULTS)
def test_a_retry_with_a_lower_rank_is_fenced(local, hotels, task, fault):
    book = il.protect(provider=hotels.provider, intent=LODGING, name="book")(
        lambda grant: hotels.act(grant.token, "a room")
    )
    with pytest.raises(il.Fenced):
        getattr(local, fault)(lambda ledger, rank: ledger.run(task, "hotel", lambda _: book(), rank=rank), 2, 1)


@pytest.mark.parametrize("fault", FAULTS)
def test_a_run_that_halts_on_a_thread_halts_its_event_loop(local, hotels, task, fault):
    book = il.protect(provider=hotels.provider, intent=LODGING, name="book")(
        lambda grant: hotels.act(grant.token, "a room")
    )
    loops, ran = [], threading.Event()

    async def book_on_a_thread():
        loops.append(asyncio.get_running_loop())
        return await asyncio.to_thread(book)

    def agent(ledger, is_retry):
        if is_retry:
            loops[0].call_soon_threadsafe(ran.set)
            return ran.wait(0.5)
        return ledger.run(task, "hotel", lambda _: asyncio.run(book_on_a_thread()))

    assert getattr(local, fault)(agent, False, True) is False
    assert ran.is_set() == (fault == "freeze_and_retry")


def test_a_crashed_step_with_a_rank_is_listed(local, hotels, task):
    book = il.protect(provider=hotels.provider, intent=LODGING, name="book")(
        lambda grant: hotels.act(grant.token, "a room")
    )

    def agent(ledger, is_retry):
        return is_retry or ledger.run(task, "hotel", lambda _: book(), rank=1)

    local.crash_and_retry(agent, False, True, at="after_commit")
    assert [claim.loose_ends for claim in local.ledger.get_task(task).open] == [["step_died"]]


@pytest.mark.parametrize("fault", FAULTS)
def test_a_run_that_halts_on_a_thread_halts_the_agents_own(local, hotels, task, fault):
    retrying, saved = threading.Event(), threading.Event()

    def work(attempt):
        options = {"provider": hotels.provider, "request": "a room"}
        threading.Thread(target=perform_quietly, args=[attempt, options], daemon=True).start()
        retrying.wait()
        saved.set()

    def perform_quietly(attempt, options):
        with contextlib.suppress(BaseException):
            attempt.perform(LODGING, lambda grant: hotels.act(grant.token, "a room"), **options)

    def agent(ledger, is_retry):
        if is_retry:
            retrying.set()
            return saved.wait(0.5)
        return ledger.run(task, "hotel", work)

    assert getattr(local, fault)(agent, False, True) is False
    assert saved.is_set() == (fault == "freeze_and_retry")


def test_a_batch_is_one_call(local, hotels, task):
    def agent(ledger, hotel):
        items = [il.Item(il.Intent("lodging", guest), request="a room") for guest in ("a", "b")]
        with ledger.begin(task, "rooms") as attempt:
            attempt.perform_all(items, lambda grants: [hotels.act(g.token, hotel) for g in grants], provider=name)

    name = hotels.provider.name
    local.crash_and_retry(agent, "Harbour", "Station")
    assert hotels.standing() == ["Harbour", "Harbour"]


def test_a_point_that_is_not_reached_fails_the_test(local, hotels, task):
    agent = blocking_agent(hotels, lambda _: (task, "hotel", LODGING))
    with pytest.raises(AssertionError, match=r"before after_call of call 2.* 1 calls got there"):
        local.crash_and_retry(agent, "Harbour", "Station", call=2)
    with pytest.raises(AssertionError, match="nothing was tested") as failure:
        local.freeze_and_retry(lambda ledger, choice: 1 / choice, 0, 1)
    assert isinstance(failure.value.__cause__, ZeroDivisionError)


@pytest.mark.parametrize("wrong", [{"at": "after-call"}, {"call": 0}])
def test_a_wrong_point_is_named(local, wrong):
    with pytest.raises(ValueError, match=repr(*wrong.values())):
        local.crash_and_retry(print, 1, 2, **wrong)


def test_a_node_that_cannot_start_says_why(monkeypatch):
    monkeypatch.setenv("INTENTLEDGER_BIN", "/no/such/intentledger")
    with pytest.raises(FileNotFoundError, match="/no/such/intentledger"):
        LocalLedger()
    monkeypatch.setenv("INTENTLEDGER_BIN", sys.executable)
    with pytest.raises(RuntimeError, match=r"did not start.*dev"):
        LocalLedger()


def test_closing_stops_the_node(local):
    with LocalLedger() as other:
        assert other.ledger.standing("trip-9").effects == []
    host, port = other.address.split(":")
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection((host, int(port)))


def test_the_guide_passes_and_fails_with_a_bad_name(local, tmp_path):
    guide = "".join(re.findall(r"^```python\n(.*?)^```$", (ROOT / "docs/testing.md").read_text(), re.S | re.M))
    (tmp_path / "test_good.py").write_text(guide)
    (tmp_path / "test_bad.py").write_text(guide.replace('il.Intent("lodging")', "lambda hotel: il.Intent(hotel)"))
    ran = subprocess.run(
        [sys.executable, "-m", "pytest", "-q", "-rA"],
        cwd=tmp_path,
        env=os.environ | {"INTENTLEDGER_KEY": "of-a-real-cluster"},
        capture_output=True,
        text=True,
    )
    assert re.findall(r"^(PASSED|FAILED|ERROR) (\w+)", ran.stdout, re.M) == [
        ("PASSED", "test_good"),
        ("FAILED", "test_bad"),
    ], ran.stdout
    assert "errors.Drift" in ran.stdout
