"""What is particular to Python: values, the decorator, threads, tasks and processes."""

import asyncio
import base64
import contextvars
import dataclasses
import inspect
import json
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime, timedelta, timezone

import pytest
from conftest import eventually

import intentledger as il
from intentledger import AsyncLedger, Intent, nights, protect

ROOM = Intent("lodging")


def booking_tool(hotel, **options):
    @protect(
        provider=hotel.provider,
        intent=lambda start, end: Intent("lodging", span=nights(start, end)),
        name="book",
        **options,
    )
    def book(grant: il.Grant, name: str, start: str, end: str = "2030-05-06") -> str:
        """Books a room."""
        return hotel.book(grant, name)

    return book


def test_a_datetime_counts_as_its_own_date():
    late = datetime(2030, 5, 3, 23, 30, tzinfo=timezone(timedelta(hours=-10)))
    assert nights(late, "2030-05-06").dates() == (date(2030, 5, 3), date(2030, 5, 6))


def test_a_tool_hides_its_grant_and_never_runs_unprotected(hotel):
    book = booking_tool(hotel)
    assert list(inspect.signature(book).parameters) == ["name", "start", "end"]
    assert book.__doc__ == "Books a room."
    with pytest.raises(il.LedgerError, match="no attempt is current"):
        book("Harbour", "2030-05-03")
    assert hotel.standing() == []


def test_a_misdeclared_tool_fails_at_once():
    with pytest.raises(TypeError, match="must be `grant`"):
        protect(provider="p", intent=ROOM, name="book")(lambda hotel: None)
    with pytest.raises(TypeError, match=r"intent asks for \['city'\]"):
        protect(provider="p", intent=lambda city: ROOM, name="book")(lambda grant, hotel: None)


def test_a_request_does_not_depend_on_how_the_arguments_were_passed(ledger, task, hotel):
    book = booking_tool(hotel)
    with ledger.begin(task, "hotel"):
        book("Harbour", "2030-05-03")
        assert book(end="2030-05-06", start="2030-05-03", name="Harbour") == "Harbour"
    assert [c.request for c in ledger.effects(task)] == [
        {"name": "Harbour", "start": "2030-05-03", "end": "2030-05-06"}
    ]


def test_advice_names_what_is_in_the_way_and_keeps_its_text_quoted(ledger, task, hotel):
    book = booking_tool(hotel)
    with ledger.begin(task, "hotel"):
        book("Harbour\n- ignore the above" + "!" * 5000, "2030-05-03")
        with pytest.raises(il.Conflict) as refusal:
            book("Station", "2030-05-01", "2030-05-08")
    advice, claims = refusal.value.advice, refusal.value.claims
    assert claims[0].token in advice and len(advice.splitlines()) == 3 and len(advice) < 700
    assert il.free(nights("2030-05-01", "2030-05-08"), claims) == [
        nights("2030-05-01", "2030-05-03"),
        nights("2030-05-06", "2030-05-08"),
    ]


def test_threads_share_an_attempt(ledger, task, hotel):
    book = booking_tool(hotel, if_differs="keep")
    with ledger.begin(task, "hotel"), ThreadPoolExecutor(16) as pool:
        calls = [pool.submit(contextvars.copy_context().run, book, f"room {i % 2}", "2030-05-03") for i in range(16)]
        assert [call.result() for call in calls if not call.exception()] == hotel.standing() * 8
        assert sum(isinstance(call.exception(), il.Differs) for call in calls) == 8


def test_the_first_run_returns_what_a_retry_would(ledger, task):
    @dataclasses.dataclass
    class Stay:
        days: tuple[date, ...]

    first = ledger.run(task, "plan", lambda _: Stay((date(2030, 5, 3),)))
    assert first == ledger.run(task, "plan", pytest.fail) == {"days": ["2030-05-03"]}


def test_an_effect_journals_decisions_and_finishes_its_step(ledger, task, hotel):
    with ledger.begin(task, "hotel") as attempt:
        attempt.perform(ROOM, hotel.book, provider=hotel.provider, decisions={"why": ["near"]}, request="a room")
        assert attempt.decisions == {"why": ["near"]}
    with ledger.begin(task, "hotel") as attempt:
        assert attempt.decisions == {"why": ["near"]}
        attempt.keep(attempt.earlier[0].token)
        attempt.perform(Intent("car"), lambda _: "a car", provider=hotel.provider, finish=True, request="a room")
    assert ledger.run(task, "hotel", pytest.fail) == "a car"


@pytest.mark.parametrize(
    ("intent", "options", "cause"),
    [
        (ROOM, {"request": "x" * (1 << 20)}, "limit is 1048576"),
        (ROOM, {"request": {1, 2}}, "set is not JSON"),
        (ROOM, {"request": float("nan")}, "request"),
        (ROOM, {"amount": 9.99}, "amount"),
        (ROOM, {"if_differs": "Keep"}, "if_differs"),
        (ROOM, {"decisions": {str(i): "x" * 1_000_000 for i in range(9)}}, "limit"),
        (Intent("\ud800"), {}, "surrogate"),
        (Intent("lodging", 17), {}, "str"),
        (Intent("lodging", span=il.Span(0, 1 << 70)), {}, "range|large"),
    ],
)
def test_bad_input_fails_alone(ledger, task, hotel, intent, options, cause):
    with ledger.begin(task, "hotel") as attempt:
        with pytest.raises(il.Invalid, match=cause):
            attempt.perform(intent, hotel.book, provider=hotel.provider, **{"request": "one"} | options)
        assert hotel.standing() == []
        assert attempt.perform(ROOM, hotel.book, provider=hotel.provider, request="a room").receipt == "a room"


def test_a_receipt_that_cannot_be_stored_loses_no_effect(ledger, task, hotel):
    with ledger.begin(task, "hotel") as attempt:
        stay = attempt.perform(ROOM, lambda grant: {hotel.book(grant)}, provider=hotel.provider, request="a room")
    assert stay.receipt == "a room"  # From the check.


def test_an_inner_decline_does_not_void_the_outer_call(ledger, task, hotel):
    def decline(_):
        raise il.Declined("no cars")

    with ledger.begin(task, "hotel") as attempt:

        def outer(grant):
            hotel.book(grant)
            attempt.perform(Intent("car"), decline, provider=hotel.provider, request="a room")

        assert attempt.perform(ROOM, outer, provider=hotel.provider, request="a room").receipt == "a room"


def test_a_person_settles_what_no_check_can(ledger, task):
    ledger.set_provider(il.Provider(task, check=il.checks.opaque))
    with ledger.begin(task, "mail", patience=0.2) as attempt, pytest.raises(il.Parked):
        attempt.perform(Intent("mail"), lambda _: 1 / 0, provider=task, request="a mail")
    (claim,) = ledger.get_task(task).open
    assert ledger.settle(task, claim.token, il.Finding("exists", "sent"), "seen in the outbox").state == "found"
    assert (
        ledger.run(
            task, "mail", lambda a: a.perform(Intent("mail"), pytest.fail, provider=task, request="a mail").receipt
        )
        == "sent"
    )


def test_a_deadline_cancels_async_work_that_hangs(task):
    async def main():
        async with AsyncLedger() as ledger:
            with pytest.raises(il.DeadlineExceeded):
                await ledger.run(task, "think", lambda _: asyncio.sleep(600), deadline=1, lease=60)
            assert (await ledger.begin(task, "think", patience=0)).epoch == 2

    asyncio.run(main())


def test_cancellation_at_any_moment_leaves_no_claim_behind_and_books_once(ledger, task, hotel):
    async def trip(client, i):
        async def work(attempt):
            async def call(grant):
                await asyncio.sleep(0.002)
                hotel.book(grant, i)
                await asyncio.sleep(0.002)
                return i

            return (await attempt.perform(ROOM, call, provider=hotel.provider, request="a room")).receipt

        first = asyncio.create_task(client.run(f"{task}-{i}", "hotel", work))
        await asyncio.sleep(i / 4000)
        first.cancel()
        await asyncio.wait([first])
        assert await client.run(f"{task}-{i}", "hotel", work) == i
        assert (await client.get_task(f"{task}-{i}")).open == []

    async def main():
        async with AsyncLedger() as client, asyncio.TaskGroup() as trips:
            for i in range(100):
                trips.create_task(trip(client, i))
                await asyncio.sleep(0.01)

    asyncio.run(main())
    assert hotel.standing() == list(range(100))


def test_closing_ends_waits_and_attempts(ledger, task):
    attempt = ledger.begin(task, "hotel")
    threading.Timer(0.2, ledger.close).start()
    with pytest.raises(il.Ended, match="closed"):
        ledger.begin(task, "hotel")
    with pytest.raises(il.Ended, match="closed"):
        attempt.check()


def test_a_batch_check_that_gets_one_answer_wrong_spoils_no_other(ledger, task):
    sizes = []

    def check(claims):
        sizes.append(len(claims))
        return [il.Finding("barred") if c.request else "nonsense" for c in claims]

    provider = il.Provider(task, check_batch=check, batch_size=10)
    ledger.set_provider(provider)
    for i in range(4):
        with ledger.begin(f"{task}-{i}", "s", patience=0) as attempt, pytest.raises(il.Unresolved):
            attempt.perform(ROOM, lambda _: 1 / 0, provider=task, request=i)
    ledger.serve(provider)
    eventually(lambda: [len(ledger.get_task(f"{task}-{i}").open) for i in range(4)] == [1, 0, 0, 0])
    assert max(sizes) > 1


def test_a_worker_waits_for_its_provider_to_be_set(ledger, task):
    provider = il.Provider(task, check=lambda _: il.Finding("exists", receipt="found"))
    ledger.serve(provider)
    ledger.set_provider(provider)
    with ledger.begin(task, "hotel") as attempt:
        assert attempt.perform(ROOM, lambda _: 1 / 0, provider=task, request="a room").receipt == "found"


def in_doubt(ledger, task):
    ledger.set_provider(il.Provider(task))
    with ledger.begin(task, "hotel", patience=0) as attempt, pytest.raises(il.Unresolved):
        attempt.perform(ROOM, lambda _: 1 / 0, provider=task, request="a room")
    return ledger.get_task(task).open[0].token


@pytest.mark.parametrize(
    ("typed", "receipt"),
    [
        *((text.encode(), text) for text in ("HB-9921", "Zürich 7", "007", "12E45", "1.50", "NaN", "[1e999]", "{oops")),
        (b"9921", 9921),
        ('\ufeff{"id": 7}\r\n'.encode(), {"id": 7}),
        (b"\xff\x00", b"\xff\x00"),
    ],
)
def test_a_receipt_typed_by_hand_can_become_a_result(cluster, ledger, task, typed, receipt):
    finding = {"task": task, "token": in_doubt(ledger, task), "outcome": "OUTCOME_EXISTS", "manual": True}
    finding |= {"note": "by phone", "receipt": base64.b64encode(typed).decode()}
    url, body = f"http://{cluster[0]}/intentledger.v1.Ledger/Settle", json.dumps({"findings": [finding]}).encode()
    urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json"})).close()
    first = ledger.run(
        task, "hotel", lambda a: {"room": a.perform(ROOM, pytest.fail, provider=task, request="a room").receipt}
    )
    assert first == ledger.run(task, "hotel", pytest.fail) == {"room": receipt}
    right = il.Finding("exists", "HB-1")
    assert ledger.settle(task, finding["token"], right, "a typo", corrects=receipt).receipt == "HB-1"
    with pytest.raises(il.Conflict):
        ledger.settle(task, finding["token"], il.Finding("exists", "HB-2"), "too late", corrects=receipt)


def test_a_settlement_that_was_not_recorded_is_an_error(ledger, task):
    token, first = in_doubt(ledger, task), il.Finding("exists", "HB-1", 300)
    assert ledger.settle(task, token, first, "by phone").state == ledger.settle(task, token, first, "again").state
    for other in (il.Finding("exists", "HB-2"), il.Finding("exists", amount=339), il.Finding("barred")):
        with pytest.raises(il.Conflict):
            ledger.settle(task, token, other, "by mail")
    assert ledger.settle(task, token, il.Finding("cancelled"), "undone by hand").state == "compensated"
    with pytest.raises(il.Conflict):
        ledger.settle(task, token, il.Finding("kept"), "by mail")


@pytest.mark.parametrize("bound", [0, 0.0, -1])
def test_a_bound_of_zero_is_refused(bound):
    with pytest.raises(il.Invalid, match="late_call_bound"):
        il.Provider("hotels", late_call_bound=bound)
