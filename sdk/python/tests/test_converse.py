"""The hooks for a framework that has no adapter."""

import asyncio
import datetime
import json
import re
import sys
import typing
import uuid
from contextlib import nullcontext, suppress

import pydantic
import pytest
import typing_extensions

import intentledger as il
from intentledger._adapter.parsing import parse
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
            if guest == "nobody":
                raise il.Declined("no seat")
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


def seat(guest):
    return [{"id": guest, "name": "seat", "args": {"guest": guest}}]


LETTER = both("ritz")[2:]


async def seat_ann_and_ask(talk):
    await talk.turn(seat("ann"))
    await talk.pause(LETTER)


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


@pytest.mark.parametrize("answer", ["approved", "rejected"])
def test_the_model_after_an_answer_must_account_for_what_was_booked_before_it(desk, ledger, answer):
    async def seat_anne(talk):
        assert not await asyncio.to_thread(lambda: ledger.get_task(desk.task).open)
        assert (await talk.turn(seat("anne")))["anne"].startswith("Not done")
        token = re.search(r"seat.*token (\w+)", talk.briefing)[1]
        await talk.turn([{"id": "k", "name": "keep_effect", "args": {"token": token}}])
        return await talk.turn(seat("anne"))

    options = {answer: desk.run(seat_ann_and_ask).question, "allow_undone": answer == "rejected"}
    assert desk.run(seat_anne, **options).result == {"anne": "anne"}


def test_the_model_after_a_yes_must_account_for_the_approved_call_too(desk):
    question = desk.run(lambda talk: talk.pause(seat("ann"))).question
    with pytest.raises(il.Unmet):
        desk.run(lambda talk: talk.turn(seat("anne")), approved=question)
    assert desk.hotel.standing() == ["ann"]


def test_a_second_question_does_not_pass_for_having_accounted_for_it(desk):
    second = desk.run(lambda talk: talk.pause(seat("anne")), approved=desk.run(seat_ann_and_ask).question).question
    with pytest.raises(il.Unmet):
        desk.run(briefing, approved=second)
    assert desk.hotel.standing() == ["ann", "see you at ritz"]


def test_an_approved_call_that_is_declined_keeps_the_step_from_finishing(desk):
    async def ask(talk):
        await talk.turn(seat("ann"))
        await talk.pause(seat("nobody"))

    with pytest.raises(il.Unmet):
        desk.run(briefing, approved=desk.run(ask).question)


@pytest.mark.parametrize("booked_after_all", [False, True])
def test_a_no_does_not_make_up_for_an_earlier_call_that_was_declined(desk, booked_after_all):
    first = desk.run(lambda talk: talk.pause(both("full")[:1])).question
    second = desk.run(lambda talk: talk.pause(both("ritz")[2:]), approved=first).question
    third = desk.run(lambda talk: talk.pause(seat("ann")), rejected=second).question
    with nullcontext() if booked_after_all else pytest.raises(il.Unmet):
        desk.run(lambda talk: talk.turn(both("ritz")[:1] if booked_after_all else []), rejected=third)


def test_a_model_that_only_ends_keeps_more_effects_than_its_briefing_can_show(desk):
    async def seat_all_and_ask(talk):
        for guest in range(70):
            await talk.turn(seat(f"guest {guest}"))
        await talk.pause(LETTER)

    first = desk.run(seat_all_and_ask).question
    second = desk.run(lambda talk: talk.pause(both("ritz")[:1]), approved=first).question
    assert desk.run(briefing, approved=second).result
    assert len(desk.hotel.standing()) == 72


@pytest.mark.parametrize("asks_first", [False, True])
def test_a_mail_that_is_respelt_after_an_answer_is_listed(desk, ledger, asks_first):
    mailer = il.Provider(f"mail-{desk.task}", nothing_to_undo=True, if_left_out="keep")
    ledger.set_provider(mailer)

    @il.protect(provider=mailer, intent=lambda guest: il.Intent("mail", guest), name="seat")
    def seat_by_mail(grant, guest):
        return "sent"

    seat_by_mail.__name__ = "seat"
    desk.tools[2] = seat_by_mail
    question = desk.run((lambda talk: talk.pause(seat("ann"))) if asks_first else seat_ann_and_ask).question
    desk.run(lambda talk: talk.turn(seat("anne")), approved=question)
    assert [claim.intent.subject for claim in ledger.get_task(desk.task).open] == ["ann"]

    desk.task += "-approved"  # Each has its own yes, so none is a slip.
    question = None
    for guest in "ann", "bob", "cy":
        question = desk.run(lambda talk, guest=guest: talk.pause(seat(guest)), approved=question).question
    desk.run(briefing, approved=question)
    assert not ledger.get_task(desk.task).open


def test_a_misspelt_tool_stops_its_turn_also_after_a_yes(desk):
    calls = [{"id": "1", "name": "bok", "args": None}, *LETTER]
    with pytest.raises(il.Unmet) as unmet:
        desk.run(lambda talk: talk.turn(calls))
    assert list(unmet.value.result) == ["3"]
    with pytest.raises(il.Unmet):
        desk.run(briefing, approved=desk.run(lambda talk: talk.pause(calls)).question)
    assert desk.hotel.standing() == []

    async def correct(talk):
        return await talk.turn(calls[:1]) | await talk.turn(both("ritz"))

    assert desk.run(correct).result == {"1": "ritz", "3": "see you at ritz"}


def test_two_turns_at_once_each_keep_their_order(desk):
    async def both_at_once(talk):
        await asyncio.gather(talk.turn(both("full")), talk.turn(seat("ann")))

    with pytest.raises(il.Unmet):
        desk.run(both_at_once)
    assert desk.hotel.standing() == ["ann"]


class Letter(pydantic.BaseModel):
    text: str


DAY = datetime.date(2030, 5, 3)


@pytest.mark.parametrize("pauses", [False, True])
@pytest.mark.parametrize(("letter", "day"), [({"text": "hi"}, "2030-05-03"), (Letter(text="hi"), DAY)])
def test_a_tool_gets_the_types_that_it_names(desk, pauses, letter, day):
    got = []

    @il.protect(provider=desk.hotel.provider, intent=il.Intent("email"), name="post")
    def post(grant, letters: list[Letter], day: "datetime.date | None", copies: int):
        got.append((letters, day, copies))
        return desk.hotel.book(grant)

    def calls(day):
        return [{"id": "1", "name": "post", "args": {"letters": [letter], "day": day, "copies": 2.0}}]

    desk.tools.append(post)
    with pytest.raises(il.Unmet) as unmet:
        desk.run(lambda talk: talk.turn(calls("soon")))
    assert "do not fit" in unmet.value.result["1"]
    ending = desk.run(lambda talk: (talk.pause if pauses else talk.turn)(calls(day)))
    if pauses:
        desk.run(briefing, approved=json.loads(json.dumps(ending.question)))
    assert repr(got) == repr([([Letter(text="hi")], DAY, 2)])


def test_a_question_is_refused_if_its_yes_would_get_other_arguments(desk):
    with pytest.raises(TypeError, match="Annotate"):
        desk.run(lambda talk: talk.pause([{"id": "1", "name": "write", "args": {"text": DAY}}]))


def test_a_tool_that_takes_a_frameworks_context_is_refused(desk):
    @il.protect(provider=desk.hotel.provider, intent=il.Intent("email"), name="post")
    def post(grant, text, tool_context): ...

    desk.tools.append(post)
    with pytest.raises(TypeError, match="tool_context"):
        desk.run(briefing)


@pytest.mark.parametrize(("answer", "made"), [("approved", ["ann", "see you at ritz"]), ("rejected", ["ann"])])
def test_observe_only_mode_takes_an_answer(desk, answer, made):
    async def main():
        async with il.AsyncLedger(observe_only=True) as ledger:
            step = {"task": desk.task, "step": "s", "requires": [], "tools": desk.tools}
            question = (await converse(ledger, seat_ann_and_ask, **step)).question
            return await converse(ledger, briefing, **step, **{answer: question})

    assert "A person" in asyncio.run(main()).result
    assert desk.hotel.standing() == made


@pytest.mark.parametrize("module", [typing, typing_extensions])
def test_parsing_reaches_the_fields_of_a_typed_dict(module):
    class Visit(module.TypedDict):
        day: datetime.date
        note: typing.NotRequired[str]

    def post(visits: list[Visit] | None): ...

    assert parse(post, {"visits": [{"day": "2030-05-03", "note": "hi"}]}) == {"visits": [{"day": DAY, "note": "hi"}]}
    assert parse(post, {"visits": [{"day": DAY}]}) == {"visits": [{"day": DAY}]}
    for visit in {"day": "soon"}, {}, "soon":
        assert parse(post, {"visits": [visit]}) is None


def test_parsing_plain_types_needs_no_pydantic(monkeypatch):
    def post(to: list[str] | int, cc: typing.Annotated[str, "a copy"] = None): ...  # noqa: RUF013

    monkeypatch.setitem(sys.modules, "pydantic", None)
    assert parse(post, {"to": ["ann"], "cc": None}) == {"to": ["ann"], "cc": None}
    assert parse(post, {"to": 1, "cc": "bo"}) == {"to": 1, "cc": "bo"}
    assert parse(post, {"to": "ann"}) is None
    assert parse(post, {"to": 1, "cc": 7}) is None


def test_parsing_keeps_a_bound():
    def pay(cents: typing.Annotated[int, pydantic.Field(le=5000)], tips: list[pydantic.PositiveInt] | None): ...

    assert parse(pay, {"cents": 5000, "tips": [1]}) == {"cents": 5000, "tips": [1]}
    assert parse(pay, {"cents": 99000, "tips": None}) is None
    assert parse(pay, {"cents": 5000, "tips": [-1]}) is None


def test_a_question_may_leave_out_a_field_whose_default_varies(desk):
    class Note(pydantic.BaseModel):
        id: uuid.UUID = pydantic.Field(default_factory=uuid.uuid4)

    @il.protect(provider=desk.hotel.provider, intent=il.Intent("email"), name="post")
    def post(grant, note: Note):
        return desk.hotel.book(grant, "note")

    desk.tools.append(post)
    question = desk.run(lambda talk: talk.pause([{"id": "1", "name": "post", "args": {"note": {}}}])).question
    desk.run(briefing, approved=question)
    assert desk.hotel.standing() == ["note"]


def test_a_pause_remembers_a_decline_in_flight(desk):
    at_bank = asyncio.Event()

    @il.protect(provider=desk.hotel.provider, intent=il.Intent("ticket"), name="buy")
    async def buy(grant):
        at_bank.set()
        await asyncio.sleep(0.2)
        raise il.Declined("no funds")

    async def work(talk):
        buying = asyncio.ensure_future(talk.turn([{"id": "9", "name": "buy", "args": {}}]))
        await at_bank.wait()
        await asyncio.gather(buying, talk.pause(both("ritz")), return_exceptions=True)

    desk.tools.append(buy)
    question = desk.run(work).question
    assert question
    with pytest.raises(il.Unmet):
        desk.run(briefing, approved=question)
