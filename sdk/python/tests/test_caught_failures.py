"""A step whose code catches the failure of a protected call."""

from contextlib import nullcontext, suppress

import pytest

import intentledger as il

PAYMENT, ROOM = il.Intent("payment"), il.Intent("lodging")


def decline(grant):
    raise il.Declined("no funds")


def test_a_caught_decline_does_not_finish_the_step(ledger, task, bank):
    def pay(attempt, *calls):
        for call in calls:
            with suppress(il.NotPerformed):
                return attempt.perform(
                    PAYMENT,
                    call,
                    provider=bank.provider,
                    amount=300,
                    request="the bill",
                    purpose="charge",
                    currency="usd",
                ).receipt
        return "sorry"

    with pytest.raises(il.Unmet):
        ledger.run(task, "pay", lambda attempt: pay(attempt, decline))
    assert ledger.run(task, "tip", lambda attempt: pay(attempt, decline), allow_undone=True) == "sorry"
    assert ledger.run(task, "pay", lambda a: pay(a, decline, lambda grant: bank.charge(grant.token, 300))) == "charged"


def test_a_step_that_was_shown_what_stands_may_keep_it(ledger, task, hotel):
    book = il.protect(provider=hotel.provider, intent=ROOM, name="book")(hotel.book)

    def change(_):
        try:
            return book("Station")
        except il.Differs as refusal:
            return refusal.claims[0].receipt

    ledger.run(task, "book", lambda _: book("Harbour"))
    with pytest.raises(il.Unmet):
        ledger.run(task, "change", change, allow_undone=False)
    assert ledger.run(task, "change", change) == "Harbour"


def test_a_cancel_that_lacks_a_receipt_is_not_taken_for_done(ledger, task):
    nights = set()

    def cancel(claim):
        for part in [*claim.amended, claim]:
            nights.discard(part.receipt and part.receipt["night"])
        return il.Finding("cancelled")

    def extend(attempt, night, amends):
        def call(_):
            nights.add(night)
            return {"night": night, "voucher": "x" * 900_000}

        return attempt.perform(ROOM, call, provider=task, amends=amends, request=night).token

    ledger.set_provider(inn := il.Provider(task, cancel=cancel))
    ledger.serve(inn)
    token = None
    for night in range(1, 7):
        token = ledger.run(task, f"night-{night}", lambda attempt: extend(attempt, night, token))  # noqa: B023
    with pytest.raises((il.Unresolved, il.Kept)):
        ledger.run(task, "cancel", lambda attempt: attempt.cancel(token).state, patience=2)
    assert nights


def test_a_step_of_thousands_of_calls_finishes_once_its_one_failure_is_made_good(ledger, task, hotel):
    def seat_everyone(attempt):
        with suppress(il.NotPerformed):
            attempt.perform(il.Intent("seat", "0"), decline, provider=hotel.provider, request="a room")
        for first in range(0, 2100, 100):
            seats = [il.Item(il.Intent("seat", str(number)), request="a seat") for number in range(first, first + 100)]
            attempt.perform_all(seats, lambda grants: [grants[0].token] * len(grants), provider=hotel.provider)
        return "seated"

    assert ledger.run(task, "seats", seat_everyone) == "seated"


@pytest.mark.parametrize(
    ("declined", "then", "finishes"),
    [
        ("refund return-1", "refund return-2", False),
        ("refund return-1", "charge", False),
        ("refund return-1", "refund return-1", True),
        ("refund return-1", "cancel", True),
        ("release", "release", True),
    ],
)
def test_only_its_own_key_makes_a_declined_follow_up_good(ledger, task, hotel, declined, then, finishes):
    def card(attempt, words, call=hotel.book):
        purpose, _, key = words.partition(" ")
        amount = {"refund": 80, "release": None}.get(purpose, 300)
        options = {"provider": hotel.provider, "purpose": purpose, "key": key, "amount": amount, "request": words}
        options["currency"] = "usd"
        return attempt.perform(PAYMENT, call, **options).token

    def work(attempt):
        with pytest.raises(il.NotPerformed):
            card(attempt, declined, decline)
        attempt.cancel(sale) if then == "cancel" else card(attempt, then)

    sale = ledger.run(task, "pay", lambda attempt: card(attempt, "hold" if declined == "release" else "charge"))
    with nullcontext() if finishes else pytest.raises(il.Unmet):
        ledger.run(task, "return", work)


@pytest.mark.parametrize("names_its_base", [False, True])
def test_a_retry_that_falls_back_to_its_own_second_choice_finishes(ledger, task, hotel, names_its_base):
    def change(attempt):
        for room, call in ("Full", decline), ("Station", hotel.book):
            base = ledger.standing(task).effects[0] if names_its_base else None
            with suppress(il.NotPerformed):
                options = {"provider": hotel.provider, "request": room, "if_differs": "swap", "replaces": base}
                return attempt.perform(ROOM, call, **options).token

    ledger.run(task, "book", lambda a: a.perform(ROOM, hotel.book, provider=hotel.provider, request="Harbour").token)
    with ledger.begin(task, "change") as attempt:
        station = change(attempt)
    assert ledger.run(task, "change", change) == station


@pytest.mark.parametrize("then", ["nothing", "repeat", "other key", "other sale", "new sale", "cancel", "retry"])
@pytest.mark.parametrize("names_its_sale", [False, True])
@pytest.mark.parametrize("refused_by", ["the bank", "a guard"])
@pytest.mark.parametrize("purpose", ["refund", "capture"])
def test_a_step_finishes_only_if_the_bank_owes_no_failed_follow_up(
    ledger, task, hotel, purpose, refused_by, names_its_sale, then
):
    def call(purpose, night=3, key="", cents=80, refuses="", **options):
        intent, guard = il.Intent("payment", span=(night, night + 1)), lambda: refuses != "a guard"
        options |= {"purpose": purpose, "currency": "usd", "key": key, "amount": cents, "request": lambda: cents}

        @il.protect(provider=hotel.provider, intent=intent, before=guard, name="send", **options)
        def send(grant):
            return decline(grant) if refuses else hotel.book(grant, f"{purpose} {night} {key}") and grant.token

        return send()

    def work(attempt):
        with pytest.raises(il.NotPerformed):
            call(purpose, key="a", refuses=refused_by, of=sale if names_its_sale else None)
        {
            "nothing": lambda: None,
            "repeat": lambda: call(opens, cents=300),
            "other key": lambda: call(purpose, key="b"),
            "other sale": lambda: call(opens, night=9, cents=300) and call(purpose, night=9, key="a"),
            "new sale": lambda: call(opens, cents=450, if_differs="replace"),
            "cancel": lambda: attempt.cancel(sale),
            "retry": lambda: call(purpose, key="a"),
        }[then]()

    opens = "charge" if purpose == "refund" else "hold"
    sale, finished = ledger.run(task, "pay", lambda _: call(opens, cents=300)), False
    with suppress(il.Unmet):
        finished = ledger.run(task, "follow up", work) is None
    books = [line for line in hotel.standing() if " 3 " in line]
    assert finished == (not books or f"{purpose} 3 a" in books)


def test_a_hold_does_not_make_a_declined_charge_good(ledger, task, hotel):
    def work(attempt):
        with pytest.raises(il.NotPerformed):
            attempt.perform(
                PAYMENT,
                decline,
                provider=hotel.provider,
                purpose="charge",
                amount=300,
                request="the bill",
                currency="usd",
            )
        attempt.perform(
            PAYMENT, hotel.book, provider=hotel.provider, purpose="hold", amount=1, request="the bill", currency="usd"
        )

    with pytest.raises(il.Unmet):
        ledger.run(task, "pay", work)
