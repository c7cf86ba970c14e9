"""The claim holds the amount before the call leaves, and an unknown amount never passes for 0."""

import asyncio
import subprocess
from contextlib import nullcontext

import pytest

import intentledger as il

ROOM, PAYMENT = il.Intent("lodging"), il.Intent("payment")


@pytest.fixture
def book(ledger, task, hotel):
    def book(step, amount, intent=ROOM, **options):
        def work(attempt):
            terms = {"request": intent.kind, "purpose": "book", "currency": "usd"} | options
            return attempt.perform(intent, hotel.book, provider=hotel.provider, amount=amount, **terms).token

        return ledger.run(task, step, work, leave_unfounded=True)

    return book


def test_a_check_repeats_a_charge_that_was_priced_from_its_needs(ledger, task, book, bank):
    terms = {"amount": lambda tip, needs: il.total(needs) + tip, "request": lambda needs: [n.token for n in needs]}

    @il.protect(provider=bank.provider, intent=PAYMENT, needs=[ROOM], purpose="charge", currency="usd", **terms)
    def pay(grant, tip):
        raise TimeoutError(grant.token)

    room = book("hotel", 300)
    assert ledger.run(task, "pay", lambda _: pay(10)) == "charged"
    assert (bank.total(), ledger.standing(task).effects[-1].request) == (310, [room])


def test_a_charge_is_not_made_at_a_price_that_has_moved(ledger, task, book, bank):
    room, prices = book("hotel", 300), []

    def price(needs):
        if not prices:
            ledger.settle(task, room, il.Finding("exists", "a room", 350), "the hotel's bill", corrects="a room")
        prices.append(il.total(needs))
        return prices[-1]

    with ledger.begin(task, "pay") as attempt:

        def pay():
            terms = {"provider": bank.provider, "needs": [ROOM], "amount": price}
            attempt.perform(
                PAYMENT,
                lambda grant: bank.charge(grant.token, grant.amount),
                request="the bill",
                purpose="charge",
                currency="usd",
                **terms,
            )

        with pytest.raises(il.Stale):
            pay()
        pay()
    assert (prices, bank.total()) == ([300, 350], 350)


def test_amounts_of_two_budgets_are_never_added(ledger, task, book, bank):
    ledger.set_task(task, budgets={"jpy": 50_000, "eur": 50_000}, currencies={"jpy": "jpy", "eur": "eur"})
    book("tokyo", 30_000, il.Intent("lodging", "tokyo"), budget="jpy", currency="")
    book("paris", 9_000, il.Intent("lodging", "paris"), budget="eur", currency="")
    standing = ledger.standing(task)
    assert (standing.totals, standing.totals_by_budget) == ({}, {("lodging", "eur"): 9_000, ("lodging", "jpy"): 30_000})
    with ledger.begin(task, "pay") as attempt, pytest.raises(il.Invalid, match="cannot be added"):
        attempt.perform(
            PAYMENT,
            pytest.fail,
            provider=bank.provider,
            needs=[ROOM],
            amount=il.total,
            request="the bill",
            purpose="charge",
            currency="usd",
        )


@pytest.mark.parametrize("when", ["before the call", "after the call"])
@pytest.mark.parametrize("api", ["blocking", "asyncio"])
def test_what_was_charged_outlasts_a_lost_reply(ledger, task, book, hotel, when, api):
    def call(grant):
        if when == "before the call":
            grant.charged = 300
        hotel.book(grant, "card")
        if when == "after the call":
            grant.charged = 300
        raise TimeoutError

    async def acall(grant):
        call(grant)

    async def main():
        async with il.AsyncLedger() as client, await client.begin(task, "pay") as attempt:
            await attempt.perform(
                PAYMENT,
                acall,
                provider=hotel.provider,
                needs=[ROOM],
                request="the bill",
                purpose="charge",
                currency="usd",
            )

    book("hotel", 300)
    if api == "asyncio":
        asyncio.run(main())
    else:
        ledger.begin(task, "pay").perform(
            PAYMENT, call, provider=hotel.provider, needs=[ROOM], request="the bill", purpose="charge", currency="usd"
        )
    assert ledger.standing(task).totals["payment"] == 300


def test_a_budget_stops_a_charge_that_is_still_to_come_and_records_one_that_was_made(ledger, task, bank):
    def price_first(grant):
        grant.charged = 5000
        return bank.charge(grant.token, 5000)

    def price_afterwards(grant):
        receipt = bank.charge(grant.token, 150)
        grant.charged = 150
        return receipt

    ledger.set_task(task, budgets={"card": 100})
    with ledger.begin(task, "pay") as attempt:
        with pytest.raises(il.OverBudget):
            attempt.perform(
                PAYMENT,
                price_first,
                provider=bank.provider,
                budget="card",
                request="the bill",
                purpose="charge",
                currency="usd",
            )
        assert bank.total() == 0
        attempt.perform(
            PAYMENT,
            price_afterwards,
            provider=bank.provider,
            budget="card",
            amount=90,
            request="the bill",
            purpose="charge",
            currency="usd",
        )
    assert ledger.get_task(task).budgets["card"].spent == 150


@pytest.mark.parametrize("amount", [12.5, "12", True, -1])
def test_a_charge_that_is_no_integer_is_an_error_even_if_the_check_finds_the_call(ledger, task, hotel, amount):
    def call(grant):
        hotel.book(grant)
        grant.charged = amount

    with ledger.begin(task, "pay") as attempt, pytest.raises(il.Invalid, match=r"grant\.charged"):
        attempt.perform(PAYMENT, call, provider=hotel.provider, request="the bill", purpose="charge", currency="usd")


def test_no_check_repeats_a_charge_that_was_never_priced(ledger, task, book, bank):
    def die_before_pricing(grant):
        raise TimeoutError(grant.token)

    book("hotel", 300)
    with ledger.begin(task, "pay", patience=1) as attempt, pytest.raises(il.Parked):
        attempt.perform(
            PAYMENT,
            die_before_pricing,
            provider=bank.provider,
            needs=[ROOM],
            request="the bill",
            purpose="charge",
            currency="usd",
        )
    assert bank.charges == {}


def test_nothing_is_priced_on_an_import_with_no_amount(ledger, task, hotel, bank, binary):
    subprocess.run(
        [binary, "import", "--task", task, "--kind", "lodging", "--provider", hotel.provider.name], check=True
    )
    standing = ledger.standing(task)
    assert standing.totals == {}
    with pytest.raises(LookupError, match="unknown"):
        il.total(standing.effects)
    with ledger.begin(task, "pay") as attempt, pytest.raises(il.NeedsUnmet, match="unknown"):
        attempt.perform(
            PAYMENT,
            pytest.fail,
            provider=bank.provider,
            needs=[ROOM],
            amount=il.total,
            request="the bill",
            purpose="charge",
            currency="usd",
        )


def test_a_caller_goes_on_once_it_has_been_told_that_its_needs_changed(ledger, task, book, bank):
    book("hotel", 300)
    pay = il.protect(
        provider=bank.provider,
        intent=PAYMENT,
        needs=[ROOM],
        amount=lambda needs: il.total(needs),
        name="pay",
        purpose="charge",
        currency="usd",
    )(lambda grant: bank.charge(grant.token, grant.amount))
    with ledger.begin(task, "pay") as attempt:
        book("change", 450, if_differs="swap")
        with pytest.raises(il.Stale):
            pay()
        assert bank.total() == 0
        attempt.finish(pay())
    assert bank.total() == 450


@pytest.mark.parametrize("net", [False, True])
def test_paying_again_takes_no_refund_back_and_a_new_charge_honours_it(ledger, task, book, hotel, net):
    def pay(step):
        price = {"needs": [ROOM], "amount": lambda needs: il.total(needs) - needs.refunded, "net": net}
        with ledger.begin(task, step) as attempt:
            paid = attempt.perform(
                PAYMENT,
                hotel.book,
                provider=hotel.provider,
                if_differs="replace",
                request="the bill",
                purpose="charge",
                currency="usd",
                **price,
            )
            attempt.finish()
        return paid.token, ledger.standing(task).totals["payment"]

    book("hotel", 300)
    pay("pay")
    book("goodwill", 80, PAYMENT, purpose="refund", key="goodwill")
    assert pay("pay again")[1] == 220
    book("change", 450, if_differs="swap")
    second = pay("pay for the change")
    assert second[1] == 370
    assert pay("pay once more") == second


def test_an_approval_is_void_once_a_parallel_call_has_been_told_of_a_change(ledger, task, book, bank):
    def charge(grant):
        return bank.charge(grant.token, grant.amount)

    def approve_300():
        book("change", 450, if_differs="swap")
        with pytest.raises(il.Stale):
            il.Attempt.current().perform(
                il.Intent("insurance"), charge, provider=bank.provider, needs=[ROOM], request="one"
            )

    priced = {"needs": [ROOM], "amount": lambda needs: il.total(needs)}
    pay = il.protect(
        provider=bank.provider,
        intent=PAYMENT,
        before=approve_300,
        name="pay",
        purpose="charge",
        currency="usd",
        **priced,
    )(charge)
    book("hotel", 300)
    with pytest.raises(il.Stale, match="approval"):
        ledger.run(task, "pay", lambda _: pay())
    assert bank.total() == 0


def test_a_provider_that_is_searched_gives_the_budget_s_own_refusal(ledger, task):
    bank = il.Provider(task, check=il.checks.lookup(lambda _: None), late_call_bound=0.1, needs_token=True)
    ledger.set_provider(bank)
    ledger.serve(bank)
    ledger.set_task(task, budgets={"card": 100})
    with ledger.begin(task, "pay") as attempt, pytest.raises(il.OverBudget):
        attempt.perform(
            PAYMENT,
            lambda grant: setattr(grant, "charged", 5000),
            provider=bank,
            budget="card",
            request="the bill",
            purpose="charge",
            currency="usd",
        )


def test_a_booking_agent_that_retries_and_chooses_anew_books_once(ledger, task, book, hotel):
    def choose(name):
        room = {"provider": hotel.provider, "request": name, "amount": 450, "if_differs": "keep_or_swap"}
        room |= {"purpose": "book", "currency": "usd"}
        return ledger.run(task, "change", lambda a: a.perform(ROOM, lambda g: hotel.book(g, name), **room).receipt)

    def pay(step):
        terms = {"provider": hotel.provider, "needs": [ROOM], "amount": il.total, "if_differs": "replace"}
        ledger.run(
            task,
            step,
            lambda a: (
                a.perform(
                    PAYMENT,
                    lambda g: hotel.book(g, f"${g.amount}"),
                    request="the bill",
                    purpose="charge",
                    currency="usd",
                    **terms,
                ).token
            ),
        )

    book("hotel", 300)
    pay("pay")
    with pytest.raises(il.Unfounded):
        choose("Station")
    pay("pay for the change")
    assert (choose("Quay"), hotel.standing()) == ("Station", ["$450", "Station"])


@pytest.mark.parametrize("catches", [False, True])
@pytest.mark.parametrize("kind", ["idempotent", "lookup"])
def test_a_batch_that_prices_and_sends_one_item_at_a_time_keeps_to_its_budget(ledger, task, kind, catches):
    sold, prices = {}, {"ann": 300, "bob": 800, "cy": 100}
    checks = {
        "idempotent": il.checks.idempotent(lambda claim: sold.setdefault(claim.token, claim.amount), key_life=3600),
        "lookup": il.checks.lookup(lambda claim: sold.get(claim.token)),
    }
    ledger.set_provider(shop := il.Provider(task, check=checks[kind], late_call_bound=0.05, keys_per_item=True))
    ledger.serve(shop)

    def buy(grant):
        try:
            grant.charged = price = prices[grant.request]
            return sold.setdefault(grant.token, price)
        except il.OverBudget as refusal:
            if not catches:
                raise
            return refusal

    guests = list(prices)[: 3 if catches else 2]
    seats = [il.Item(il.Intent("seat", who), request=who, amount=100, budget="trip") for who in guests]
    ledger.set_task(task, budgets={"trip": 500})
    with ledger.begin(task, "seats") as attempt, nullcontext() if catches else pytest.raises(il.OverBudget):
        ends = attempt.perform_all(seats, lambda grants: list(map(buy, grants)), provider=shop)
        assert [type(end) for end in ends] == [il.Performed, il.OverBudget, il.Performed]
    assert sum(sold.values()) == ledger.get_task(task).budgets["trip"].spent == (400 if catches else 300)
    assert ledger.get_task(task).open == []


def test_no_check_buys_a_batchs_first_item_once_its_price_was_refused(ledger, task):
    sold = {}
    check = il.checks.idempotent(lambda claim: sold.setdefault(claim.token, claim.request), key_life=3600)
    ledger.set_provider(shop := il.Provider(task, check=check, keys_per_item=True))
    ledger.serve(shop)

    def buy(grant):
        try:
            grant.charged = {"bob": 800, "ann": 300}[grant.request]
        except il.OverBudget as refusal:
            return refusal
        return sold.setdefault(grant.token, grant.request)

    seats = [il.Item(il.Intent("seat", who), request=who, amount=100, budget="trip") for who in ("bob", "ann")]
    ledger.set_task(task, budgets={"trip": 500})
    with ledger.begin(task, "seats") as attempt:
        ends = attempt.perform_all(seats, lambda grants: list(map(buy, grants)), provider=shop)
    assert ([type(end) for end in ends], list(sold.values())) == ([il.OverBudget, il.Performed], ["ann"])


def test_a_batch_that_is_priced_after_its_one_call_keeps_every_receipt(ledger, task, bank):
    def buy(grants):
        bank.charge(grants[0].token, 1100)
        grants[0].charged, grants[1].charged = 300, 800
        return ["12A", "12B"]

    seats = [il.Item(il.Intent("seat", who), request=who, amount=100, budget="trip") for who in ("ann", "bob")]
    ledger.set_task(task, budgets={"trip": 500})
    with ledger.begin(task, "seats") as attempt:
        assert [end.receipt for end in attempt.perform_all(seats, buy, provider=bank.provider)] == ["12A", "12B"]
    assert ledger.get_task(task).budgets["trip"].spent == 1100
