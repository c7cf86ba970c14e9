"""Money that callers state, judged by the bank's own books. Most of these went wrong while the ledger had to guess."""

import datetime

import pytest
from conftest import eventually

import intentledger as il
from intentledger.testing import FakeProvider

ROOM, PAYMENT = il.Intent("lodging"), il.Intent("payment")


class Shop:
    """Each call is a step of its own."""

    def __init__(self, client, task, hotel, cards):
        self.client, self.task, self.hotel, self.cards, self.steps = client, task, hotel, cards, 0

    def step(self, *calls, **options):
        self.steps += 1
        attempt = self.client.begin(self.task, f"step-{self.steps}", **options)
        try:
            made = [attempt.perform(intent, call, **{"request": intent.kind} | terms) for intent, call, terms in calls]
            attempt.finish()
        finally:
            attempt.release()
        return made[-1]

    def room(self, amount, who="", **terms):
        terms = {"provider": self.hotel.provider, "amount": amount, "if_differs": "swap", "request": amount} | terms
        terms = {"purpose": "book", "currency": "usd"} | terms
        return il.Intent("lodging", who), self.hotel.book, terms

    def card(self, purpose, amount=None, **terms):
        terms = {"currency": "usd"} | terms
        return PAYMENT, self.cards.pay, {"provider": self.cards.provider, "purpose": purpose, "amount": amount} | terms

    def books(self):
        """What the bank has taken and holds, once the ledger's entries and totals agree with that."""
        entries = [entry for entry in self.client.entries(self.task) if entry.kind == "payment"]
        standing = self.client.standing(self.task)
        sums = sum(entry.paid for entry in entries), sum(entry.held for entry in entries)
        assert sums == (standing.totals.get("payment", 0), standing.held.get("payment", 0))
        assert self.client.get_task(self.task).open == []
        return sums


@pytest.fixture
def cards(ledger, task):
    cards = FakeProvider(f"cards-of-{task}")
    ledger.set_provider(cards.provider)
    ledger.serve(cards.provider)
    return cards


@pytest.fixture
def shop(client, task, hotel, cards):
    return Shop(client, task, hotel, cards)


def test_the_released_rest_of_a_hold_is_no_refund(shop, cards):
    shop.step(shop.card("hold", 500, currency="usd"))
    assert shop.books() == (cards.paid(), cards.held()) == (0, 500)
    shop.step(shop.room(300), shop.card("capture", il.total, needs=[ROOM]), shop.card("release"))
    assert shop.books() == (cards.paid(), cards.held()) == (300, 0)
    shop.step(shop.room(450), shop.card("charge", il.total, needs=[ROOM], if_differs="replace"))
    assert shop.books() == (cards.paid(), cards.held()) == (450, 0)


def test_a_hold_that_is_released_whole_is_done(shop, cards):
    shop.step(shop.card("hold", 500))
    shop.step(shop.card("release"))
    assert shop.books() == (cards.paid(), cards.held()) == (0, 0)


def test_the_rest_of_a_hold_lapses_after_its_captures(shop, cards):
    hold = shop.step(shop.card("hold", 100))
    shop.step(shop.card("capture", 70, key="parcel-1"))
    shop.step(shop.card("capture", 20, key="parcel-2"))
    shop.client.report(hold.token, "ended")
    shop.step(shop.card("refund", 20, key="return-1"))
    assert shop.books() == (cards.paid(), 0) == (70, 0)


@pytest.mark.parametrize(
    "price",
    [{"amount": il.total}, *({"amount": lambda n: il.total(n) - n.refunded, "net": net} for net in (False, True))],
    ids=["total", "as 0.6.0 advised", "net"],
)
def test_a_refund_by_hand_is_not_charged_again(shop, cards, price):
    pay = shop.card("charge", needs=[ROOM], if_differs="replace", **price)
    charge = shop.step(shop.room(300), pay)
    for _ in range(2):
        shop.client.record(charge.token, "refund", key="re_1", amount=80)
    assert shop.books() == (220, 0)
    shop.step(shop.room(350), pay)
    assert shop.books() == (cards.paid(), 0) == (270, 0)


def test_two_chats_refund_one_return_once(ledger, task, cards):
    @il.protect(
        provider=cards.provider, intent=PAYMENT, purpose="refund", key=lambda item: item, amount=lambda cents: cents
    )
    def refund(grant, item, cents):
        assert (grant.sale_receipt, grant.currency, grant.key) == (charge, "eur", item)
        return cards.pay(grant)

    pay = il.protect(provider=cards.provider, intent=PAYMENT, purpose="charge", amount=300, currency="EUR", name="pay")(
        cards.pay
    )
    charge = ledger.run(task, "pay", lambda _: pay())
    assert len({ledger.run(task, chat, lambda _: refund("return-1", 80)) for chat in ("chat-1", "chat-2")}) == 1
    with pytest.raises(il.Differs):
        ledger.run(task, "chat-3", lambda _: refund("return-1", 90))
    assert cards.paid() == 220


def test_a_price_can_rise_and_fall(shop, cards):
    shop.step(shop.card("charge", 300))
    shop.step(shop.card("add", 150, key="extra night"))
    shop.step(shop.card("add", -50, key="cheaper room"))
    assert shop.books() == (cards.paid(), 0) == (400, 0)
    with pytest.raises(il.Invalid, match="amount"):
        shop.step(shop.card("refund", -50, key="return-1"))


def test_entries_show_a_correction_and_a_refund_that_failed(shop, client, task):
    charge = shop.step(shop.card("charge", 300))
    client.report(charge.token, "confirmed", amount=350)
    client.report(shop.step(shop.card("refund", 80, key="return-1")).token, "ended")
    entries = client.entries(task)
    assert [(e.purpose, e.paid, e.source) for e in entries] == [
        ("charge", 300, "answer"),
        ("charge", 50, "report"),
        ("refund", -80, "answer"),
        ("refund", 80, "report"),
    ]
    assert client.entries(task, after=entries[1].id) == entries[2:]
    shop.step(shop.card("refund", 80, key="return-1"))
    assert shop.books() == (270, 0)


def test_two_currencies_are_never_added(shop, client, task):
    shop.step(shop.room(30000, "ann", currency="jpy"), shop.room(200, "bo", currency="eur"))
    with pytest.raises(il.Invalid, match="cannot be added"):
        shop.step(shop.card("charge", il.total, needs=[ROOM]))
    standing = client.standing(task)
    assert (standing.totals, standing.totals_by_currency) == ({}, {("lodging", "eur"): 200, ("lodging", "jpy"): 30000})


def test_a_budget_has_a_currency(shop, client, task):
    client.set_task(task, budgets={"travel": 1000}, currencies={"travel": "eur"})
    assert client.get_task(task).currencies == {"travel": "eur"}
    with pytest.raises(il.Conflict, match="eur"):
        shop.step(shop.room(200, currency="jpy", budget="travel"))


def test_a_room_whose_card_is_declined_is_listed(shop, client, task):
    def decline(grant):
        raise il.Declined("no funds")

    with pytest.raises(il.NotPerformed):
        shop.step(shop.room(300), (PAYMENT, decline, shop.card("charge", 300)[2]), requires=[PAYMENT])
    assert [(claim.loose_ends, claim.stopped_step) for claim in client.get_task(task).open] == [
        (["step_died"], "step-1")
    ]


def test_a_second_shops_order_is_not_handed_the_first_ones_receipt(client, task):
    client.begin(task, "pay", input={"shop": "north", "cents": 300}).finish("paid to north")
    with pytest.raises(il.Conflict):
        client.begin(task, "pay", input={"shop": "south", "cents": 450})
    with pytest.raises(il.Finished):
        client.begin(task, "pay", input={"cents": 300, "shop": "north"})


def test_a_hold_does_not_meet_a_deadline(shop, client, task):
    shop.step(shop.card("hold", 300))
    client.set_task(task, deadline=il.Deadline([PAYMENT], within=datetime.timedelta(milliseconds=50)))
    eventually(lambda: client.get_task(task).overdue == [PAYMENT])
    shop.step(shop.card("capture", 300))
    assert shop.books() == (300, 0)


def test_a_room_that_is_not_paid_for_in_time_is_cancelled(shop, client, task, hotel):
    shop.step(shop.room(300))
    now = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
    with pytest.raises(il.Invalid, match="time zone"):
        client.set_task(task, deadline=il.Deadline([PAYMENT], at=now.replace(tzinfo=None)))
    deadline = il.Deadline([PAYMENT], at=now + datetime.timedelta(seconds=1), otherwise="cancel")
    client.set_task(task, deadline=deadline)
    assert client.get_task(task).deadline == deadline
    eventually(lambda: not hotel.standing())


def test_a_close_lists_no_mail(ledger, task):
    with pytest.raises(il.Invalid, match="nothing to undo"):
        il.Provider(task, nothing_to_undo=True, cancel=print)
    for kind in "mail", "ticket":
        ledger.set_provider(provider := il.Provider(f"{task}-{kind}", nothing_to_undo=kind == "mail"))
        ledger.serve(provider)
        with ledger.begin(task, kind) as attempt:
            attempt.perform(il.Intent(kind), lambda grant: grant.token, provider=provider, finish=True, request="one")
    ledger.close_task(task, cancel=True, note="the trip is off")
    eventually(
        lambda: [(c.intent.kind, c.loose_ends) for c in ledger.get_task(task).open] == [("ticket", ["cancel_refused"])]
    )


def test_an_observer_records_a_hold_and_what_follows_it(ledger, task, hotel, cards):
    with il.Ledger(observe_only=True) as observer:
        shop = Shop(observer, task, hotel, cards)
        shop.step(shop.card("hold", 500, currency="usd"), shop.card("capture", 300, releases_rest=True))
        for _ in range(2):
            shop.step(shop.card("refund", 80, key="return-1"))
        eventually(lambda: observer.observed == {"granted": 3, "repeat": 1})
    assert [(e.purpose, e.paid, e.held) for e in ledger.entries(task)] == [
        ("hold", 0, 500),
        ("capture", 300, -500),
        ("refund", -80, 0),
    ]
    assert (cards.paid(), cards.held()) == (140, 0)


def test_an_observer_lets_a_refund_of_an_unknown_sale_go_out(task, hotel, cards):
    with il.Ledger(observe_only=True) as observer:
        shop = Shop(observer, task, hotel, cards)
        shop.step(shop.card("refund", 80, key="return-1"))
    assert (observer.observed, cards.paid()) == ({"unjudged": 1}, -80)
