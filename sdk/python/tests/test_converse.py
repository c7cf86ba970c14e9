"""The hooks for a framework that has no adapter."""

import asyncio
import json
from contextlib import suppress

import pytest

import intentledger as il
from intentledger.turns import converse, keep_effect


class Desk:
    def __init__(self, hotel, task):
        self.hotel, self.task = hotel, task

        @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
        async def book(grant, room):
            if room == "full":
                raise il.Declined("no room")
            return hotel.book(grant, room)

        @il.protect(provider=hotel.provider, intent=il.Intent("email"), name="write")
        def write(grant, text):
            return hotel.book(grant, text)

        @il.protect(provider=hotel.provider, intent=lambda guest: il.Intent("seat", guest), name="seat")
        def seat(grant, guest):
            return hotel.book(grant, guest)

        self.tools = [book, write, seat, keep_effect]

    def run(self, work, **options):
        async def main():
            async with il.AsyncLedger() as ledger:
                step = {"task": self.task, "step": "s", "requires": []} | options
                return await converse(ledger, work, tools=self.tools, **step)

        return asyncio.run(main())

    def ask(self):
        async def pause(talk):
            with suppress(il.Paused):  # As a framework may.
                await talk.pause(both("ritz"))
            with suppress(il.Paused):
                await talk.turn(both("ritz"))
            return "all is well"

        return json.loads(json.dumps(self.run(pause).question))


@pytest.fixture
def desk(hotel, task):
    return Desk(hotel, task)


def both(room):
    return [
        {"id": "1", "name": "book", "args": {"room": room}},
        {"id": "2", "name": "search", "args": {}},
        {"id": "3", "name": "write", "args": {"text": f"see you at {room}"}},
    ]


async def briefing(talk):
    return talk.briefing


async def die(talk):
    raise ConnectionError


def test_a_turn_is_made_once(desk):
    for room in "ritz", "savoy":
        assert desk.run(lambda talk, room=room: talk.turn(both(room))).result == {"1": "ritz", "3": "see you at ritz"}
    assert desk.hotel.standing() == ["ritz", "see you at ritz"]


@pytest.mark.parametrize("args", [{"room": "full"}, {"hotel": "ritz"}, None])
def test_nothing_follows_a_call_that_fails(desk, args):
    calls = both("ritz")
    calls[0]["args"] = args
    with pytest.raises(il.Unmet) as unmet:
        desk.run(lambda talk: talk.turn(calls))
    assert [answer[:8] for answer in unmet.value.result.values()] == ["Not done", "Not done"]
    assert desk.hotel.standing() == []


def test_a_yes_makes_the_calls_that_were_shown_and_no_others(desk):
    question = desk.ask()
    assert desk.hotel.standing() == []
    for forged in {"calls": both("savoy")}, {"calls": question["calls"][1:]}, {"id": "1"}:
        with pytest.raises(il.Stale):
            desk.run(briefing, approved=question | forged)
    assert 'A person approved book {"room": "ritz"}. Its answer: ritz' in desk.run(briefing, approved=question).result
    assert desk.hotel.standing() == ["ritz", "see you at ritz"]


def test_a_run_that_dies_after_the_yes_makes_nothing_twice(desk):
    question = desk.ask()
    with pytest.raises(ConnectionError):
        desk.run(die, approved=question)
    assert "Its answer: ritz" in desk.run(briefing, approved=question).result
    assert desk.hotel.standing() == ["ritz", "see you at ritz"]


def test_a_late_yes_does_not_overturn_a_no(desk):
    question = desk.ask()
    with pytest.raises(ConnectionError):
        desk.run(die, rejected=question)
    with pytest.raises(il.Unmet):
        desk.run(briefing, approved=question)
    assert desk.hotel.standing() == []


def test_after_a_no_the_model_may_write_something_else_and_finish(desk):
    async def apologize(talk):
        await talk.turn([{"id": "4", "name": "write", "args": {"text": "sorry"}}])
        return talk.briefing

    assert "A person said no to book" in desk.run(apologize, rejected=desk.ask()).result
    assert desk.hotel.standing() == ["sorry"]


def test_a_no_leaves_the_earlier_yes_kept(desk):
    def ask_for(guest):
        return lambda talk: talk.pause([{"id": guest, "name": "seat", "args": {"guest": guest}}])

    ann = desk.run(ask_for("ann")).question
    bob = desk.run(ask_for("bob"), approved=ann).question
    cy = desk.run(ask_for("cy"), rejected=bob).question
    desk.run(briefing, approved=cy, allow_undone=True)
    assert desk.hotel.standing() == ["ann", "cy"]


def test_a_no_after_a_yes_does_not_deny_what_was_made(desk):
    question = desk.ask()
    with pytest.raises(ConnectionError):
        desk.run(die, approved=question)
    told = desk.run(briefing, rejected=question).result
    assert "These stand" in told and "not made" not in told


def test_an_old_yes_does_not_finish_the_step_over_a_later_question(desk):
    first = desk.run(lambda talk: talk.pause(both("ritz")[:1])).question
    second = desk.run(lambda talk: talk.pause(both("ritz")[2:]), approved=first).question
    with pytest.raises(il.Unmet):
        desk.run(briefing, approved=first)
    desk.run(briefing, approved=second)
    assert desk.hotel.standing() == ["ritz", "see you at ritz"]


def test_a_briefing_on_one_guest_does_not_make_up_for_another(desk):
    def seat(guest):
        return [{"id": guest, "name": "seat", "args": {"guest": guest}}]

    async def seat_ann_and_die(talk):
        await talk.turn(seat("ann"))
        await die(talk)

    with pytest.raises(ConnectionError):
        desk.run(seat_ann_and_die)
    with pytest.raises(il.Unmet):
        desk.run(lambda talk: talk.turn(seat("bob")))


def test_a_plain_function_is_refused_as_a_tool(desk):
    desk.tools.append(both)
    with pytest.raises(TypeError, match="protected"):
        desk.run(briefing)
