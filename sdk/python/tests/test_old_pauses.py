"""Runs that resume from a pause which is not on record, or is on record as release 0.2.0 wrote it."""

import dataclasses
from contextlib import nullcontext

import pytest
import xxhash
from scripted_agents import OpenAI, Pydantic
from temporalio.exceptions import ApplicationError
from test_temporal import environment

import intentledger as il
from intentledger._adapter import run
from intentledger._core import step as steps
from intentledger._values import decode, encode
from intentledger.temporal import as_step

LODGING, PAYMENT = il.Intent("lodging", span=il.Span(1, 3)), il.Intent("payment")


def missed(intent):
    return {"intent": dataclasses.asdict(intent), "blockers": [], "rivals": []}


def pause_as_0_2(monkeypatch):
    async def pause(conversation, waiting, known_to_0_2_by):
        state = conversation.attempt._state
        known = {
            "effects": sorted(state.calls.held()),
            "shown": [],
            "undone": [] if state.calls.held() else [missed(LODGING)],
            "awaited": {waiting[0][0]: missed(PAYMENT)},
            "turn_refused": False,
        }
        job = conversation.attempt._job(steps.decide, "intentledger/pause/0f", encode(known), True)
        await conversation.attempt._engine.arun(job)

    monkeypatch.setattr(run.Conversation, "pause", pause)


def pause_under_other_calls(monkeypatch):
    pause = run.Conversation.pause
    other = [("other", "pay", "{}")]
    monkeypatch.setattr(run.Conversation, "pause", lambda self, *_, **__: pause(self, other, other))


@pytest.fixture(params=[OpenAI, Pydantic])
def paused_trip(request, task, hotel, bank, monkeypatch):
    @il.protect(provider=hotel.provider, intent=LODGING)
    def book(grant: il.Grant, guest: str) -> str:
        if guest == "nobody":
            raise il.Declined("sold out")
        return hotel.book(grant, guest)

    @il.protect(provider=bank.provider, intent=PAYMENT)
    def pay(grant: il.Grant) -> str:
        return bank.charge(grant.token, 300)

    def start(pausing, guest):
        script = [[("book", {"guest": guest})], [("pay", {})], [("pay", {})], "Done."]
        trip = request.param(task, False, [book, pay], script, approved=["pay"])
        with monkeypatch.context() as patch:
            pausing(patch)
            return trip, trip()

    return start


@pytest.mark.parametrize("pausing", [pause_as_0_2, pause_under_other_calls])
@pytest.mark.parametrize("guest", ["ann", "nobody"])
def test_it_asks_again_and_finishes_only_if_nothing_had_failed(paused_trip, bank, pausing, guest):
    trip, paused = paused_trip(pausing, guest)
    again = trip(paused, [True])
    assert again.paused and bank.total() == 0
    with pytest.raises(il.Unmet) if guest == "nobody" else nullcontext():
        assert trip(again, [True]).result == "Done."


@pytest.mark.parametrize("guest", ["ann", "nobody"])
def test_a_pause_is_also_journaled_as_release_0_2_reads_it(paused_trip, ledger, task, guest):
    paused_trip(lambda _: None, guest)
    key = "intentledger/pause/" + xxhash.xxh3_128_hexdigest(repr([("2-0", "pay", "{}")]).encode())
    with ledger.begin(task, "plan") as attempt:
        known = decode(attempt._state.earlier_decisions[key].value)
    assert len(known.pop("effects")) == (guest == "ann")
    undone = [] if guest == "ann" else [missed(LODGING)]
    expected = {"shown": [], "undone": undone, "awaited": {"2-0": missed(PAYMENT)}, "turn_refused": False}
    assert known == decode(encode(expected))


def test_a_graphs_calls_are_also_journaled_as_release_0_2_reads_them(ledger, task, hotel):
    def declined(_):
        raise il.Declined("sold out")

    with ledger.begin(task, "plan") as attempt:
        attempt._state.calls.by_adapter, attempt._state.calls.locate = True, lambda: "here"
        token = attempt.perform(LODGING, hotel.book, provider=hotel.provider).token
        with pytest.raises(il.NotPerformed):
            attempt.perform(PAYMENT, declined, provider=hotel.provider)
        attempt.cancel(token)
    with ledger.begin(task, "plan") as attempt:
        journal = attempt._state.earlier_decisions
    calls = [decode(d.value) for key, d in journal.items() if key.startswith("intentledger/call/")]
    expected = [(token, None), (None, decode(encode(missed(PAYMENT)))), (None, None)]
    assert [(call["token"], call["undone"]) for call in calls] == expected
    assert f"intentledger/cancelled/{token}" in journal


@pytest.mark.parametrize("tries", [1, 2])
@pytest.mark.parametrize("changed", [False, True])
def test_an_activity_whose_pause_left_no_record_pays_only_if_nothing_has_changed(
    ledger, task, hotel, bank, changed, tries
):
    @il.protect(provider=hotel.provider, intent=LODGING, if_differs="swap")
    def book(grant, name):
        return hotel.book(grant, name)

    @as_step(ledger, task=task, step="pay")
    @il.protect(provider=bank.provider, intent=PAYMENT, needs=[LODGING])
    def pay(grant):
        return bank.charge(grant.token, 300)

    ledger.run(task, "book", lambda _: book("Quay"))
    ledger.run(task, "change", lambda _: book("Harbour"))
    with ledger.begin(task, "pay"):
        pass
    if changed:
        ledger.run(task, "change again", lambda _: book("Station"))
    activities = environment()
    activities.info = dataclasses.replace(activities.info, attempt=tries)
    with pytest.raises(ApplicationError, match="out of date") if changed else nullcontext():
        activities.run(pay)
    assert bank.total() == (0 if changed else 300)
    activities.info = dataclasses.replace(activities.info, activity_id="again", attempt=tries + 1)
    activities.run(pay)  # It may never have asked anybody, so it is refused only once.
    assert bank.total() == 300


def test_an_activity_that_failed_without_a_pause_runs_again_on_what_stands(ledger, task, hotel, bank):
    @il.protect(provider=hotel.provider, intent=LODGING, if_differs="swap")
    def book(grant, name):
        return hotel.book(grant, name)

    @as_step(ledger, task=task, step="pay")
    @il.protect(provider=bank.provider, intent=PAYMENT, needs=[LODGING], before=lambda ready: ready)
    def pay(grant, ready):
        return bank.charge(grant.token, 300)

    ledger.run(task, "book", lambda _: book("Harbour"))
    with pytest.raises(il.NotPerformed):
        environment().run(pay, False)
    ledger.run(task, "change", lambda _: book("Station"))
    environment().run(pay, True)
    assert bank.total() == 300
