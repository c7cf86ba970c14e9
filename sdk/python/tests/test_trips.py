"""Effects that need, replace, swap and amend each other, answer late, or go in a group."""

import asyncio
import pickle
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest
from conftest import eventually

import intentledger as il
from intentledger._adapter.tools import keep_effect

ROOM, CHARGE = il.Intent("lodging"), il.Intent("payment")


@pytest.fixture
def attempt(client, task):
    return client.begin(task, "trip")


@pytest.fixture
def make(hotel):
    """Makes an effect at the hotel, whose receipt is its name."""

    def make(attempt, name, intent=ROOM, answer=lambda grant, receipt: receipt, **options):
        def call(grant):
            return answer(grant, hotel.book(grant, name))

        if intent == ROOM and "amount" in options and "amends" not in options:
            options |= {"purpose": "book", "currency": "usd"}
        return attempt.perform(intent, call, provider=hotel.provider, request=name, **options)

    return make


def pending(_, receipt):
    return il.Pending(receipt)


def decline(_):
    raise il.Declined("full")


def lost(grant):
    raise TimeoutError(grant.token)


def change(ledger, provider, **settings):
    """A provider like that one, under another name."""
    provider = replace(provider, name=f"other-{provider.name}", **settings)
    ledger.set_provider(provider)
    ledger.serve(provider)
    return provider


def test_a_charge_sees_what_it_needs_and_is_refused_without_it(client, task, make, hotel):
    attempt = client.begin(task, "trip")
    with pytest.raises(il.Unmet, match="lodging") as refusal:
        make(attempt, "charge", CHARGE, needs=[ROOM], purpose="charge", currency="usd")
    assert hotel.standing() == []
    assert pickle.loads(pickle.dumps(refusal.value)).advice == refusal.value.advice

    room = make(attempt, "Harbour", amount=300)
    car = make(attempt, "car", il.Intent("car"), purpose="book", currency="usd", amount=50)
    charge = make(
        attempt,
        "charge",
        CHARGE,
        lambda grant, _: [c.amount for c in grant.needs],
        needs=[ROOM, car],
        purpose="charge",
        currency="usd",
    )
    assert charge.receipt == [300, 50]
    assert client.standing(task).needs[charge.token] == [room.token, car.token]


def test_a_need_that_is_pending_is_waited_for(client, task, make):
    room = make(client.begin(task, "hotel"), "Harbour", answer=pending)
    assert room.pending
    with pytest.raises(il.NeedsUnmet) as refusal:
        make(
            client.begin(task, "hurried", patience=0.1),
            "charge",
            CHARGE,
            needs=[room],
            purpose="charge",
            currency="usd",
        )
    assert "not confirmed yet" in refusal.value.advice

    threading.Timer(0.2, client.report, [room.token, "confirmed"]).start()
    assert (
        make(client.begin(task, "pay"), "charge", CHARGE, needs=[room], purpose="charge", currency="usd").receipt
        == "charge"
    )


@pytest.mark.parametrize("mend", ["cancel", "keep", "add", "replace"])
def test_a_step_that_ends_a_base_finishes_once_it_has_dealt_with_the_dependent(client, task, make, mend):
    attempt = client.begin(task, "trip", allow_undone=mend == "cancel")  # It then ends without the charge below.
    make(attempt, "Harbour", amount=300)
    charge = make(attempt, "charge", CHARGE, amount=300, needs=[ROOM], purpose="charge", currency="usd")
    make(attempt, "Station", amount=450, if_differs="swap")
    with pytest.raises(il.Unfounded) as refusal:
        attempt.finish()
    assert [(c.token, c.unfounded) for c in refusal.value.claims] == [(charge.token, True)]
    with pytest.raises(il.Differs, match="what it needs has changed"):
        make(attempt, "charge", CHARGE, amount=300, needs=[ROOM], purpose="charge", currency="usd")

    if mend == "cancel":
        attempt.cancel(charge.token)
    elif mend == "keep":
        attempt.keep(charge.token, needs=[ROOM])
    elif mend == "add":
        make(attempt, "the rest", CHARGE, amount=150, needs=[ROOM], purpose="add", key="Station")
    else:
        make(
            attempt, "charge", CHARGE, amount=450, needs=[ROOM], purpose="charge", currency="usd", if_differs="replace"
        )
    attempt.finish()
    assert client.standing(task).totals.get("payment") == {"cancel": None, "keep": 300}.get(mend, 450)
    assert client.get_task(task).open == []


def test_on_loss_cancels_a_dependent_unasked(attempt, make, hotel):
    room = make(attempt, "Harbour")
    make(attempt, "charge", CHARGE, needs=[room], on_loss="cancel", purpose="charge", currency="usd")
    attempt.cancel(room.token)
    attempt.finish()
    assert hotel.standing() == []


def test_a_call_whose_base_goes_meanwhile_does_not_pass_for_done(ledger, attempt, make, hotel):
    room = make(attempt, "Harbour")
    with pytest.raises(il.NotPerformed):
        make(
            attempt,
            "charge",
            CHARGE,
            lambda *_: ledger.report(room.token, "ended").state,
            needs=[room],
            on_loss="cancel",
            purpose="charge",
            currency="usd",
        )
    assert hotel.standing() == ["Harbour"]  # The hotel's stand-in knows nothing of the report.


def test_replaces_cancels_first_and_says_so_if_it_then_fails(attempt, make, hotel):
    may, june = (il.Intent("lodging", span=il.Span(day, day + 3)) for day in (0, 30))
    old = make(attempt, "May", may)
    with pytest.raises(il.NotPerformed) as refusal:
        attempt.perform(june, decline, provider=hotel.provider, replaces=old, request="a room")
    assert [(c.receipt, c.state) for c in refusal.value.cancelled] == [("May", "compensated")]
    new = make(attempt, "June", june, replaces=old.token)
    assert (new.claim.follows, hotel.standing()) == ((old.token, "replace"), ["June"])


def test_a_swap_books_first_and_keeps_the_old_room_if_the_new_is_full(attempt, make, hotel):
    make(attempt, "Harbour")
    with pytest.raises(il.NotPerformed) as refusal:
        attempt.perform(ROOM, decline, provider=hotel.provider, if_differs="swap", request="a room")
    assert (refusal.value.cancelled, hotel.standing()) == ((), ["Harbour"])
    during = make(attempt, "Station", answer=lambda *_: hotel.standing(), if_differs="swap").receipt
    assert (during, hotel.standing()) == (["Harbour", "Station"], ["Station"])


def test_a_change_yields_to_another_steps_change_of_the_same_effect(client, task, attempt, make, hotel):
    old = make(attempt, "Harbour")
    make(client.begin(task, "first"), "Station", replaces=old, if_differs="swap")
    with pytest.raises(il.Conflict):
        make(client.begin(task, "second"), "Quay", replaces=old, if_differs="swap")
    assert hotel.standing() == ["Station"]


def test_a_retry_may_change_its_own_change(client, task, make, hotel):
    old = make(client.begin(task, "hotel"), "Harbour")
    make(client.begin(task, "move"), "Station", replaces=old, if_differs="swap")
    retry = client.begin(task, "move", takeover=True)
    make(retry, "Quay", replaces=old, if_differs="swap")
    assert retry.inherited() == []
    retry.finish()
    assert hotel.standing() == ["Quay"]


def test_a_swap_whose_old_effect_is_kept_says_that_both_stand(ledger, attempt, make, hotel):
    strict = change(ledger, hotel.provider, cancel=lambda _: il.Finding("kept"))
    attempt.perform(ROOM, lambda _: "Harbour", provider=strict, request="a room")
    with pytest.raises(il.Kept) as refusal:
        make(attempt, "Station", if_differs="swap")
    assert [(c.receipt, c.state) for c in refusal.value.claims] == [("Harbour", "duplicate")]
    assert [c.receipt for c in refusal.value.standing] == ["Station"]
    assert "both stand" in refusal.value.advice


@pytest.mark.parametrize("word", ["confirmed", "ended"])
def test_a_pending_swap_keeps_the_old_room_until_the_last_word(ledger, task, attempt, make, hotel, word):
    slow = change(ledger, hotel.provider, check=lambda _: il.Finding("pending", "Station"))
    make(attempt, "Harbour")
    with ThreadPoolExecutor() as pool:
        swap = pool.submit(
            attempt.perform, ROOM, lambda _: il.Pending("Station"), provider=slow, request="Station", if_differs="swap"
        )
        eventually(lambda: any(c.pending for c in ledger.get_task(task).open))
        assert hotel.standing() == ["Harbour"]
        ledger.report(ledger.get_task(task).open[0].token, word)
    if word == "confirmed":
        assert (swap.result().receipt, swap.result().pending, hotel.standing()) == ("Station", False, [])
    else:
        assert isinstance(swap.exception(), il.NotPerformed)
        assert hotel.standing() == ["Harbour"]


def test_an_amendment_and_its_cancel_see_the_whole_chain(ledger, client, task, attempt, hotel):
    undone = []
    inn = change(
        ledger, hotel.provider, cancel=lambda c: undone.append(c) or il.Finding("cancelled", covers_amendments=True)
    )

    def book(total, amends=None):
        def call(grant):
            return total - (grant.amended[-1].amount if grant.amended else 0)

        terms = {"amends": amends} if amends else {"purpose": "book", "currency": "usd"}
        return attempt.perform(ROOM, call, provider=inn, amount=total, request=total, **terms)

    first = book(300)
    second = book(450, first)
    third = book(400, second)
    assert client.standing(task).totals == {"lodging": 400}
    assert [c.state for c in client.effects(task)] == ["committed", "amended", "committed", "amended", "committed"]
    attempt.cancel(third.token)
    parts = [(part.token, part.receipt, part.amount) for part in undone[0].amended]
    assert (parts, undone[0].receipt) == ([(first.token, 300, 300), (second.token, 150, 450)], -50)
    assert (undone[0].original_request, undone[0].request) == (300, 400)


@pytest.mark.parametrize("how", ["amends", "replaces"])
@pytest.mark.parametrize("names", ["the original", "what stands"])
def test_a_retried_change_is_made_once(client, task, make, how, names):
    original = make(client.begin(task, "pay"), "a suite", amount=300)
    first = make(client.begin(task, "refund"), "a room", amount=200, **{how: original})
    retry = client.begin(task, "refund", takeover=True)
    base = original if names == "the original" else client.standing(task).effects[0]
    again = make(retry, "a room", amount=200, **{how: base})
    assert (again.token, again.existed) == (first.token, True)
    retry.finish()


def test_a_pending_effect_holds_nothing_up_and_its_end_frees_the_slot(client, task, attempt, make):
    debit = make(attempt, "debit", CHARGE, pending, amount=300, purpose="charge", currency="usd")
    make(attempt, "Harbour")
    attempt.finish()
    for _ in range(2):
        assert client.report(debit.token, "ended").ended
    with pytest.raises(il.Undone):
        client.begin(task, "trip")
    assert not make(client.begin(task, "card"), "card", CHARGE, purpose="charge", currency="usd").existed


@pytest.mark.parametrize("then", ["returns", "raises"])
def test_a_webhook_may_overtake_the_call(ledger, attempt, hotel, then):
    def call_after(word):
        def call(grant):
            ledger.report(grant.token, word, receipt="early")
            if then == "raises":
                raise TimeoutError
            return il.Pending("early")

        return call

    with pytest.raises(il.NotPerformed):
        attempt.perform(
            CHARGE, call_after("ended"), provider=hotel.provider, request="the bill", purpose="charge", currency="usd"
        )
    paid = attempt.perform(
        CHARGE, call_after("confirmed"), provider=hotel.provider, request="the bill", purpose="charge", currency="usd"
    )
    assert (paid.receipt, paid.pending) == ("early", False)


def test_a_disputed_effect_is_not_waited_for(client, attempt, make):
    first = make(attempt, "Harbour")
    make(attempt, "a night", amends=first)
    client.report(first.token, "ended")
    with pytest.raises(il.Stale):
        make(attempt, "charge", CHARGE, needs=[ROOM], purpose="charge", currency="usd")
    with pytest.raises(il.NeedsUnmet) as refusal:
        make(attempt, "charge", CHARGE, needs=[ROOM], purpose="charge", currency="usd")
    assert not refusal.value.may_pass
    assert "disputed" in refusal.value.advice


def test_an_undo_that_failed_is_listed(client, task, attempt, make):
    room = make(attempt, "Harbour")
    attempt.cancel(room.token)
    assert client.report(room.token, "undo_failed").state == "duplicate"
    assert [c.token for c in client.get_task(task).open] == [room.token]


def test_an_idempotent_check_says_pending_and_a_later_search_ends_it(ledger, task, attempt, hotel):
    searched, repeats = threading.Event(), []

    def search(_):
        return il.Finding("ended") if searched.is_set() else None

    check = il.checks.idempotent(lambda c: repeats.append(c) or il.Pending("debit"), key_life=3600, search=search)
    bank = change(ledger, hotel.provider, check=check, pending_check=0.1)

    debit = attempt.perform(CHARGE, lost, provider=bank, request="the bill", purpose="charge", currency="usd")
    assert (debit.receipt, debit.pending) == ("debit", True)
    searched.set()
    eventually(lambda: ledger.standing(task).effects == [])
    assert len(repeats) == 1


def test_a_protected_tool_is_pending_until_it_is_confirmed(ledger, task, hotel):
    @il.protect(provider=hotel.provider, intent=CHARGE, purpose="charge", currency="usd")
    def debit(grant):
        return il.Pending(grant.token)

    token = ledger.run(task, "pay", lambda _: debit())["pending"]
    with ledger.begin(task, "look"):
        assert debit() == il.Pending(token)
        ledger.report(token, "confirmed")
        assert debit() == token


def test_a_pending_receipt_never_passes_for_final(ledger, task, hotel):
    bank = change(ledger, hotel.provider, check=lambda _: il.Finding("exists", il.Pending("debit")))
    with ledger.begin(task, "checked") as attempt:
        assert attempt.perform(ROOM, lost, provider=bank, request="a room").pending

    def pay(attempt):
        return attempt.perform(
            CHARGE,
            lambda _: il.Pending("debit"),
            provider=bank,
            finish=True,
            request="the bill",
            purpose="charge",
            currency="usd",
        ).pending

    assert ledger.run(task, "pay", pay) is True


@pytest.mark.parametrize("what", ["batch", "replacement"])
def test_a_caller_that_gives_up_leaves_no_grant_behind(ledger, task, make, hotel, what):
    booking = ledger.begin(task, "hotel")
    room, visa = make(booking, "Harbour"), make(booking, "visa", il.Intent("visa"), pending)

    async def give_up():
        async with il.AsyncLedger() as client, await client.begin(task, "change", allow_undone=True) as attempt:
            if what == "batch":
                asked = attempt.perform_all(seats("ann", "bob", needs=[visa]), pytest.fail, provider=hotel.provider)
            else:
                asked = attempt.perform(
                    ROOM, pytest.fail, provider=hotel.provider, replaces=room, needs=[visa], request="a room"
                )
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(asked, 0.3)
            await attempt.keep(room.token)
            await client.report(visa.token, "confirmed")  # The ledger may still hold the request, and now act on it.
            await attempt.finish()

    asyncio.run(give_up())
    assert (ledger.get_task(task).open, hotel.standing()) == ([], ["Harbour", "visa"])


def seats(*names, **options):
    return [il.Item(il.Intent("seat", name), request=name, amount=10, **options) for name in names]


def test_a_batch_succeeds_in_part_and_a_retry_sends_only_the_rest(client, task, attempt, hotel):
    sent = []

    def call(grants):
        sent.append([grant.request for grant in grants])
        answers = {"bob": il.Declined("full"), "cy": TimeoutError(), "di": TimeoutError(), "ed": il.Pending("ed")}
        for grant in grants:
            if grant.request not in ("bob", "cy") or len(sent) > 1:
                hotel.book(grant, grant.request)
        return [answers.get(grant.request, grant.request) if len(sent) == 1 else grant.request for grant in grants]

    items = seats("ann", "bob", "cy", "di", "ed")
    results = attempt.perform_all(items, call, provider=hotel.provider)
    assert [getattr(r, "receipt", type(r)) for r in results] == ["ann", il.NotPerformed, il.NotPerformed, "di", "ed"]
    assert results[4].pending

    retry = client.begin(task, "trip", takeover=True)
    results = retry.perform_all(items, call, provider=hotel.provider)
    assert [r.existed for r in results] == [True, False, False, True, True]
    assert all(r.existed for r in retry.perform_all(items, call, provider=hotel.provider))
    assert sent[1:] == [["bob", "cy"]]
    retry.finish()


def test_a_batch_is_sent_whole_or_not_at_all(client, task, attempt, make, hotel):
    client.set_task(task, budgets={"trip": 15})
    with pytest.raises(il.OverBudget):
        attempt.perform_all(seats("ann", "bob", budget="trip"), pytest.fail, provider=hotel.provider)
    make(attempt, "another", il.Intent("seat", "bob"))
    with pytest.raises(il.Differs):
        attempt.perform_all(seats("ann", "bob"), pytest.fail, provider=hotel.provider)
    assert client.get_task(task).open == []
    assert attempt.perform_all([], pytest.fail, provider=hotel.provider) == []


@pytest.mark.parametrize("pause", [0, 0.2])
def test_a_batch_sent_under_one_token_leaves_all_its_items_to_the_check(attempt, hotel, ledger, pause):
    agency = change(ledger, hotel.provider, check=il.checks.fencing(lambda claim: claim.request))

    def call(grants):
        time.sleep(pause)  # Long enough for the claims to be marked unread.
        raise TimeoutError(grants[0].token)

    assert [r.receipt for r in attempt.perform_all(seats("ann", "bob"), call, provider=agency)] == ["ann", "bob"]


def test_a_batch_that_fails_before_reading_a_token_made_no_call(client, task, attempt, bank):
    def call(_):
        raise PermissionError

    with pytest.raises(PermissionError):
        attempt.perform_all(seats("ann", "bob"), call, provider=bank.provider)
    assert (client.get_task(task).open, bank.total()) == ([], 0)


def test_a_batch_with_too_few_answers_is_checked(attempt, hotel):
    results = attempt.perform_all(seats("ann", "bob"), lambda grants: [hotel.book(grants[1])], provider=hotel.provider)
    assert "one answer for each" in str(results[0])
    assert results[1].receipt == "a room"


def test_standing_reads_every_page(ledger, task, hotel):
    with ledger.begin(task, "seats") as attempt:
        for row in range(30):
            items = seats(*(f"{row}/{seat}" for seat in range(20)))
            attempt.perform_all(items, lambda grants: ["ok"] * len(grants), provider=hotel.provider)
    standing = ledger.standing(task)
    assert (len(standing.effects), standing.totals, standing.uncommitted) == (600, {"seat": 6000}, 0)


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        ({"needs": "a token"}, "must be a list"),
        ({"needs": [{"id": "a receipt"}]}, "an effect or its token"),
        ({"on_loss": "refund"}, "on_loss must be"),
        ({"amends": ""}, "an effect or its token"),
        ({"amends": "A", "replaces": "B"}, "cannot also"),
        ({"amends": "A", "if_differs": "swap"}, "cannot also"),
    ],
)
def test_bad_options_are_named(attempt, make, options, complaint):
    with pytest.raises(il.Invalid, match=complaint):
        make(attempt, "Harbour", **options)


def test_a_bad_report_is_refused(client, attempt, make):
    token = make(attempt, "Harbour").token
    with pytest.raises(il.Invalid, match="confirmed"):
        client.report(token, "succeeded")
    with pytest.raises(il.NotFound):
        client.report(("B" if token[0] == "A" else "A") + token[1:], "ended")


def test_a_models_empty_list_does_not_untie_a_charge_whose_room_stands(ledger, task, make):
    with ledger.begin(task, "trip") as attempt:
        room, charge = (
            make(attempt, "Harbour"),
            make(attempt, "charge", CHARGE, needs=[ROOM], purpose="charge", currency="usd"),
        )
        keep_effect(charge.token, needs=[])
    assert ledger.standing(task).needs[charge.token] == [room.token]
