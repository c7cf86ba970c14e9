"""A retry that is at odds with the record, a replacement, and a step with its need unmet."""

import asyncio
import pickle
from contextlib import suppress
from functools import partial

import pytest

import intentledger as il
from intentledger import Intent, Span

ROOM, CAR = Intent("lodging"), Intent("car")


def declined(_):
    raise il.Declined("we are full")


@pytest.fixture
def book(hotel):
    def book(attempt, intent, name="a room", call=None, **options):
        call = call or (lambda grant: hotel.book(grant, name))
        return attempt.perform(intent, call, provider=hotel.provider, request=name, **options)

    return book


def stay(start, end, guest=""):
    return Intent("lodging", guest, Span(start, end))


@pytest.mark.parametrize(
    ("asked", "refusal"), [(stay(3, 6), il.Differs), (stay(4, 7), il.Conflict), (stay(10, 12), il.Drift)]
)
@pytest.mark.parametrize("remedy", ["keep", "cancel", "ask again"])
def test_a_retry_at_odds_with_the_record_starts_nothing_else(ledger, task, hotel, book, asked, refusal, remedy):
    with ledger.begin(task, "trip") as attempt:
        token = book(attempt, stay(3, 6), "Larch").claim.token
    with ledger.begin(task, "trip") as attempt:
        with pytest.raises(refusal):
            book(attempt, asked, "Quay")
        with pytest.raises(il.Drift) as drift:
            book(attempt, CAR, "a car")
        assert [c.token for c in drift.value.claims] == [token] and hotel.standing() == ["Larch"]
        if remedy == "ask again":
            book(attempt, Intent(" LODGING\u200b", span=Span(3, 6)), "Larch")
        else:
            getattr(attempt, remedy)(token)
        assert book(attempt, CAR, "a car").receipt == "a car"


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    ("again", "standing"), [("Larch", ["Larch", "a car", "a suite"]), ("Quay", ["Larch"])], ids=["same", "differs"]
)
def test_parallel_calls_of_a_retry_fare_alike_in_any_order(ledger, task, hotel, book, order, again, standing):
    with ledger.begin(task, "trip") as attempt:
        book(attempt, Intent("lodging", "guest-1"), "Larch")

    async def main():
        async def abook(intent, name):
            async def call(grant):
                return hotel.book(grant, name)

            await book(attempt, intent, name, call)

        calls = [(CAR, "a car"), (Intent("lodging", "guest-2"), "a suite"), (Intent("lodging", "guest-1"), again)]
        async with il.AsyncLedger() as client, await client.begin(task, "trip") as attempt:
            await asyncio.gather(*(abook(*call) for call in calls[::order]), return_exceptions=True)

    asyncio.run(main())
    assert hotel.standing() == standing


@pytest.mark.parametrize(
    ("options", "refusal"),
    [
        ({"budget": "trip", "amount": 101}, il.OverBudget),
        ({"budget": "other", "amount": 11}, il.OverBudget),
        ({"budget": "unset"}, il.NotFound),
    ],
)
def test_a_replacement_that_would_be_refused_cancels_nothing(ledger, task, hotel, book, options, refusal):
    ledger.set_task(task, budgets={"trip": 100, "other": 10})
    with ledger.begin(task, "trip") as attempt:
        book(attempt, ROOM, "Larch", budget="trip", amount=60)
        with pytest.raises(refusal):
            book(attempt, ROOM, "Palace", if_differs="replace", **options)
        assert hotel.standing() == ["Larch"]
        book(attempt, ROOM, "Quay", if_differs="replace", budget="trip", amount=100)
    assert hotel.standing() == ["Quay"]


def test_a_replacement_that_would_drift_cancels_nothing(ledger, task, hotel, book):
    with ledger.begin(task, "trip") as attempt:
        book(attempt, stay(1, 3), "Larch")
        book(attempt, stay(3, 6), "Harbour")
    with ledger.begin(task, "trip") as attempt, pytest.raises(il.Drift):
        book(attempt, stay(1, 3), "Quay", if_differs="replace")
    assert hotel.standing() == ["Harbour", "Larch"]


def test_a_failure_after_the_cancel_says_what_was_cancelled(ledger, task, book):
    with ledger.begin(task, "trip") as attempt:
        token = book(attempt, ROOM, "Larch").claim.token
        with pytest.raises(il.NotPerformed) as failure:
            book(attempt, ROOM, "Quay", declined, if_differs="replace")
        assert [(c.token, c.state) for c in failure.value.cancelled] == [(token, "compensated")]
        assert token in str(failure.value) and token in failure.value.advice

        token = book(attempt, ROOM, "Larch").claim.token
        with pytest.raises(ZeroDivisionError) as failure:
            book(attempt, ROOM, "Quay", lambda _: 1 / 0, if_differs="replace")
        assert token in failure.value.__notes__[0]


def test_a_step_finishes_only_once_what_it_requires_stands(ledger, task, book):
    def run(*stays, then=lambda attempt: None, **options):
        def work(attempt):
            for intent in stays:
                book(attempt, intent, **options)
            then(attempt)
            return "done"

        return ledger.run(task, "trip", work, requires=[stay(1, 8, "Guest\u20111")], lease=60, patience=5)

    first, rest = stay(1, 4, "guest-1"), stay(4, 8, "guest-1")
    with pytest.raises(il.Unmet) as unmet:
        run(first, finish=True)
    copy = pickle.loads(pickle.dumps(unmet.value))
    assert (copy.intents, copy.result, str(copy)) == ([stay(1, 8, "guest-1")], "done", str(unmet.value))
    with pytest.raises(il.Unmet):
        run(first, stay(4, 8, "guest-2"), then=lambda a: a.cancel(ledger.effects(task)[-1].token))
    with pytest.raises(il.Unmet):
        run(first, rest, then=lambda a: a.cancel(ledger.effects(task)[-1].token))
    assert run(first, rest) == "done"


@pytest.mark.parametrize("requires", [ROOM, ["lodging"], [Intent("")], [stay(6, 3)]])
def test_a_requirement_that_makes_no_sense_is_refused(ledger, task, requires):
    with pytest.raises(il.Invalid):
        ledger.run(task, "trip", pytest.fail, requires=requires)


@pytest.mark.parametrize(
    ("calls", "finishes"),
    [
        ([(stay(1, 8), declined)], False),
        ([(stay(1, 8), declined), (CAR, None)], False),
        ([(stay(1, 8), declined), (stay(2, 7), None)], True),
        ([(stay(3, 6), None), (stay(1, 8), None)], False),
        ([(stay(3, 6), None), (stay(1, 8), None), (stay(1, 3), None), (stay(6, 8), None)], True),
        ([(stay(1, 8), None), (stay(3, 6), None)], False),
        ([(stay(6, 3), None)], False),
        ([(stay(6, 3), None), (stay(3, 6), None)], True),
    ],
)
def test_a_call_that_was_left_undone_holds_the_finish_until_its_slot_is_filled(ledger, task, book, calls, finishes):
    with ledger.begin(task, "trip", allow_undone=False) as attempt:
        for intent, call in calls:
            with suppress(il.Refused, il.Invalid):
                book(attempt, intent, call=call)
        if finishes:
            assert attempt.finish("done") == "done"
        else:
            with pytest.raises(il.Unmet):
                attempt.finish()


def test_an_earlier_choice_that_is_kept_serves_in_place_of_the_refused_one(ledger, task, book):
    with ledger.begin(task, "trip") as attempt:
        token = book(attempt, stay(1, 3, "guest-1")).claim.token
    with ledger.begin(task, "trip", allow_undone=False) as attempt:
        with pytest.raises(il.Drift):
            book(attempt, stay(1, 3, "guest-2"))
        book(attempt, stay(1, 3, "guest-1"))  # So it wants both.
        with pytest.raises(il.Unmet):
            attempt.finish()
    with ledger.begin(task, "trip", allow_undone=False) as attempt:
        with pytest.raises(il.Drift):
            book(attempt, stay(5, 7, "guest one"))
        attempt.keep(token)
        assert attempt.finish("done") == "done"


def test_a_finished_step_stands_only_while_its_effects_do(ledger, task, hotel, book):
    def run(name, **options):
        return ledger.run(task, "hotel", lambda a: book(a, ROOM, name).receipt, **options)

    def undo(step):
        ledger.run(task, step, lambda a: a.cancel(next(iter(hotel.rooms))).state)

    run("Larch")
    undo("undo")
    with pytest.raises(il.Undone) as first:
        run("Quay")
    refusal = pickle.loads(pickle.dumps(first.value))
    assert (refusal.result, [c.receipt for c in refusal.claims], refusal.standing) == ("Larch", ["Larch"], [])
    with pytest.raises(il.Invalid, match="another step"):
        ledger.begin(task, "car", reopen=refusal)
    assert run("Quay", reopen=refusal) == run("Palace", reopen=refusal) == "Quay"
    undo("undo again")
    with pytest.raises(il.Undone):
        run("Palace", reopen=refusal)
    assert hotel.standing() == []


def test_the_second_change_of_one_original_is_told_what_stands(ledger, task, hotel, book):
    original = ledger.run(task, "hotel", lambda a: book(a, stay(1, 3), "Larch").claim.token)

    def change(step, intent):
        return ledger.run(task, step, lambda a: a.cancel(original) and book(a, intent, step).receipt)

    change("May", stay(5, 7))
    with pytest.raises(il.Conflict) as conflict:
        change("June", stay(8, 9))
    assert [c.receipt for c in conflict.value.standing] == hotel.standing() == ["May"]
    assert "Do not book again" in conflict.value.advice


def test_an_old_workers_shorter_bound_changes_nothing(ledger, task, caplog):
    def bound(seconds, **options):
        return ledger.set_provider(il.Provider(task, late_call_bound=seconds), **options)

    old, current = bound(60), bound(600)
    assert bound(60) == current and "stricter settings" in caplog.text
    with pytest.raises(il.Conflict):
        bound(60, version=old)
    assert bound(60, version=current) > current


@pytest.mark.parametrize("if_differs", ["refuse", "swap"])
def test_another_tool_with_the_same_arguments_is_another_call(ledger, task, hotel, if_differs):
    protect = partial(il.protect, provider=hotel.provider, intent=ROOM, if_differs=if_differs)

    @protect(name="book_single")
    def book_single(grant, name):
        return hotel.book(grant, f"a single at {name}")

    @protect(name="book_suite")
    def book_suite(grant, name):
        return hotel.book(grant, f"a suite at {name}")

    with ledger.begin(task, "hotel"):
        book_single("Harbour")
    with pytest.raises(il.Differs, match="another tool"):
        ledger.run(task, "hotel", lambda _: book_suite("Harbour"))
    assert [ledger.run(task, "hotel", lambda _: book_single("Harbour"))] == hotel.standing() == ["a single at Harbour"]


def test_tools_that_give_the_same_request_make_the_same_call(ledger, task, hotel):
    protect = il.protect(provider=hotel.provider, intent=ROOM, request=lambda name: {"name": name})

    @il.protect(provider=hotel.provider, intent=ROOM, name="book")
    def book(grant, name):
        return hotel.book(grant, name)

    @protect
    def renamed(grant, name):
        pytest.fail("it booked again")

    with ledger.begin(task, "hotel"):
        book("Harbour")
    assert ledger.run(task, "hotel", lambda _: renamed("Harbour")) == "Harbour"


@pytest.mark.parametrize("guard_awaits_charge", [False, True])
def test_a_charge_does_not_overtake_the_guard_of_the_hotel_beside_it(ledger, task, book, bank, guard_awaits_charge):
    async def charge(grant):
        return bank.charge(grant.token, 900)

    async def retry():
        async def guard():
            await asyncio.wait([paying], timeout=None if guard_awaits_charge else 1)

        @il.protect(provider=first.claim.provider, intent=ROOM, before=guard)
        async def book_suite(grant):
            pytest.fail("it differs")

        patience = 1 if guard_awaits_charge else 60
        async with il.AsyncLedger() as client, await client.begin(task, "book", patience=patience) as attempt:
            paying = asyncio.create_task(
                attempt.perform(
                    Intent("payment"),
                    charge,
                    provider=bank.provider,
                    request="the bill",
                    purpose="charge",
                    currency="usd",
                )
            )
            return await asyncio.gather(book_suite(), paying, return_exceptions=True)

    with ledger.begin(task, "book") as attempt:
        first = book(attempt, ROOM)
    assert [type(end) for end in asyncio.run(retry())] == [il.Differs, il.Drift] and bank.total() == 0


def test_a_guards_own_call_does_not_wait_for_it(ledger, task, hotel, bank):
    @il.protect(provider=bank.provider, intent=Intent("deposit"), name="deposit")
    def deposit(grant):
        return bank.charge(grant.token, 50)

    @il.protect(
        provider=hotel.provider,
        intent=ROOM,
        before=lambda: not il.Attempt.current().earlier or bool(deposit()),
        name="book",
    )
    def book(grant):
        return hotel.book(grant)

    with ledger.begin(task, "book"):
        book()
    assert (ledger.run(task, "book", lambda _: book(), patience=1), bank.total()) == ("a room", 50)


def test_a_deposit_in_the_guard_of_a_repeated_charge_does_not_overtake_the_hotel(ledger, task, book, hotel, bank):
    async def call(grant):
        return bank.charge(grant.token, 50)

    async def retry():
        async def deposit():
            await attempt.perform(Intent("deposit"), call, provider=bank.provider, request="one")

        async def guard():
            await asyncio.wait([paying])

        charge = il.protect(
            provider=bank.provider,
            intent=Intent("payment"),
            before=deposit,
            name="charge",
            purpose="charge",
            currency="usd",
        )(call)
        suite = il.protect(provider=hotel.provider, intent=ROOM, before=guard, name="suite")(call)
        async with il.AsyncLedger() as client, await client.begin(task, "book", patience=1) as attempt:
            paying = asyncio.create_task(charge())
            return await asyncio.gather(suite(), paying, return_exceptions=True)

    with ledger.begin(task, "book") as attempt:
        book(attempt, ROOM)
        attempt.perform(
            Intent("payment"),
            lambda g: bank.charge(g.token, 300),
            provider=bank.provider,
            request={},
            purpose="charge",
            currency="usd",
        )
    assert [type(end) for end in asyncio.run(retry())] == [il.Differs, il.Drift] and bank.total() == 300


def test_a_charge_is_priced_after_the_change_that_it_waits_for(ledger, task, book, hotel, bank):
    async def room(grant):
        return hotel.book(grant)

    async def pay(grant):
        return bank.charge(grant.token, grant.amount)

    async def retry():
        async with il.AsyncLedger() as client, await client.begin(task, "book") as attempt:
            await asyncio.gather(
                attempt.perform(
                    ROOM, room, provider=hotel.provider, amount=900, if_differs="replace", request="a room"
                ),
                attempt.perform(
                    Intent("payment"),
                    pay,
                    provider=bank.provider,
                    needs=[ROOM],
                    amount=il.total,
                    request="the bill",
                    purpose="charge",
                    currency="usd",
                ),
            )

    with ledger.begin(task, "book") as attempt:
        book(attempt, ROOM, amount=300)
    asyncio.run(retry())
    assert bank.total() == 900
