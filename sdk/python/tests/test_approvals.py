"""Crosses the ways to ask a person with the shapes of tools, the changes during a pause and the faults of a delivery.

The bank's books are the judge. They may show only the price that was in force when a question that got a yes was asked.
"""

import dataclasses
import itertools
from contextlib import suppress

import approval_desks as desks
import pytest
import scripted_agents

import intentledger as il

ROOM = il.Intent("lodging")
TAKE_A_LATE_YES = [desks.OpenAI, desks.OpenAISubAgent, desks.Pydantic, desks.PydanticForm]
DESKS = [
    *TAKE_A_LATE_YES,
    *(desks.Graph, desks.GraphWithGuard, desks.RetriedNode, desks.EditedBreakpoint, desks.Subgraph),
    *(desks.AsyncSubgraph, desks.GraphSubAgent, desks.HiddenGraph, desks.StreamedGraph, desks.AsyncStreamedGraph),
    *(desks.StepInsideAGraph, desks.ApprovalNode, desks.AskingMiddleware, desks.PlainCode),
]
GRAPHS_THAT_TAKE_A_NO = [d for d in DESKS if issubclass(d, desks.Graph) and d is not desks.EditedBreakpoint]
SHAPES = ["plain", "no needs", "context", "priced from needs", "wrapped"]
SLOT = "ann", (1, 3)
OTHER_SLOTS = {"more nights": ("ann", (1, 7)), "no guest": ("", (1, 3)), "another guest": ("bob", (1, 3))}


class Death(BaseException):
    pass


class Trip:
    def __init__(self, ledger, task, hotel, bank, desk, shape):
        self.ledger, self.task, self.hotel, self.desk = ledger, task, hotel, desk(ledger, task)
        self.fee, self.doomed, self.declines, self.slot = 10, False, False, SLOT
        self.book(300)
        self.desk.build(self.tool(bank, shape))

    def book(self, cents):
        def work(attempt):
            options = {"purpose": "book", "currency": "usd", "amount": cents, "request": cents, "if_differs": "swap"}
            attempt.perform(ROOM, self.hotel.book, provider=self.hotel.provider, **options)

        self.room = cents
        self.ledger.run(self.task, f"book at {cents}", work)

    def currency(self):
        if self.doomed:
            raise Death
        return "usd"

    def price(self, room):
        return room + self.fee

    def tool(self, bank, shape):
        def intent():
            return il.Intent("payment", *self.slot)

        options = {"intent": intent, "needs": [ROOM], "amount": lambda: self.price(self.room)}
        options |= {
            "no needs": {"needs": [], "amount": lambda: self.price(300)},
            "context": {"intent": lambda ctx: il.Intent("payment", self.desk.traveller(ctx))},
            "priced from needs": {"amount": lambda needs: self.price(il.total(needs))},
        }.get(shape, {})
        options["currency"] = self.currency
        protect = il.protect(provider=bank.provider, purpose="charge", before=self.desk.before, name="pay", **options)

        def with_context(grant, ctx: self.desk.Context) -> str:
            if self.declines:
                raise il.Declined("the bank said no")
            return bank.charge(grant.token, (self.room, grant.amount))

        def plain(grant) -> str:
            return with_context(grant, None)

        charge = protect(with_context if shape == "context" else plain)

        def wrapped() -> str:
            return charge()

        pay = wrapped if shape == "wrapped" else charge
        pay.__name__, pay.__doc__ = "pay", "Charge the card."
        return pay


@pytest.mark.parametrize("fault", ["none", "delivered again", "dies after the yes"])
@pytest.mark.parametrize("change", ["none", "fee", "room"])
@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("desk", DESKS)
def test_a_yes_pays_only_what_was_asked(ledger, task, hotel, bank, desk, shape, change, fault):
    trip = Trip(ledger, task, hotel, bank, desk, shape)

    def on_offer():
        return trip.room, trip.price(300 if shape == "no needs" else trip.room)

    assert trip.desk.start()
    asked = [on_offer()]
    if change == "fee":
        trip.fee = 600
    elif change == "room":
        trip.book(900)
    if fault == "delivered again":
        trip.desk.deliver_again()
    elif fault == "dies after the yes":
        trip.doomed = True
        with pytest.raises((Death, BaseExceptionGroup)):
            trip.desk.answer(True)
        trip.doomed = False

    while len(asked) <= 2:
        try:
            paused = trip.desk.answer(True)
        except il.Stale:  # Code with no model does not ask again by itself.
            paused = trip.desk.start()
        if not paused:
            break
        assert not bank.charges
        asked.append(on_offer())

    assert list(bank.charges.values()) == asked[-1:]
    # Nobody can foresee what a plain tool will charge, unless the protected function itself asks.
    is_foreseen = shape != "wrapped" or desk.before is not None
    assert len(asked) == (1 if change == "none" and is_foreseen else 2)


@pytest.mark.parametrize("fee", [5, 10, 600])
@pytest.mark.parametrize("slot", OTHER_SLOTS)
@pytest.mark.parametrize("desk", DESKS)
def test_a_yes_pays_for_no_other_slot(ledger, task, hotel, bank, desk, slot, fee):
    trip = Trip(ledger, task, hotel, bank, desk, "plain")
    assert trip.desk.start()
    trip.slot, trip.fee = OTHER_SLOTS[slot], fee
    trip.desk.step["allow_undone"] = True  # The first question's call is never made.
    try:
        assert trip.desk.answer(True)
    except il.Stale:
        assert trip.desk.start()
    assert not bank.charges
    assert not trip.desk.answer(True) and list(bank.charges.values()) == [(300, 300 + fee)]


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("desk", TAKE_A_LATE_YES)
def test_a_late_yes_pays_nothing_after_a_no(ledger, task, hotel, bank, desk, shape):
    trip = Trip(ledger, task, hotel, bank, desk, shape)
    trip.fee = 0  # So that even a plain tool's charge would pass.
    assert trip.desk.start()
    for yes in False, True:
        with suppress(il.Unmet):
            assert trip.desk.answer(yes)
    assert not bank.charges


@pytest.mark.parametrize("no_to", [0, 1])
@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("desk", GRAPHS_THAT_TAKE_A_NO)
def test_a_no_holds_for_the_same_question_on_another_thread(ledger, task, hotel, bank, desk, shape, no_to):
    trip = Trip(ledger, task, hotel, bank, desk, shape)
    trip.fee, desk = 0, trip.desk
    threads = [desk.start() and desk.config for _ in range(2)]
    for desk.config, yes in (threads[no_to], False), (threads[1 - no_to], True):
        with suppress(il.Refused):
            desk.answer(yes)
    assert not bank.charges
    assert desk.start() and not desk.answer(True) and len(bank.charges) == 1


@pytest.mark.parametrize("desk", TAKE_A_LATE_YES)
def test_a_no_holds_for_the_same_question_of_another_delivery(ledger, task, hotel, bank, desk):
    desk = Trip(ledger, task, hotel, bank, desk, "plain").desk
    first = desk.start() and desk.question
    assert desk.start()
    for question, yes in (desk.question, False), (first, True):
        with pytest.raises(il.Unmet):
            desk.run(question, yes)
    assert not bank.charges


@pytest.mark.parametrize("desk", [desks.OpenAI, desks.Pydantic])
def test_a_no_to_a_copy_ends_a_yes_that_came_to_nothing(ledger, task, hotel, bank, desk):
    trip = Trip(ledger, task, hotel, bank, desk, "plain")
    first, second = (trip.desk.start() and trip.desk.question for _ in range(2))
    for question, yes, trip.declines in (first, True, True), (second, False, False), (first, True, False):
        with suppress(il.Unmet):
            trip.desk.run(question, yes)
    assert not bank.charges


@pytest.mark.parametrize("desk", DESKS)
def test_a_decline_does_not_raise_what_a_yes_covers(ledger, task, hotel, bank, desk):
    trip = Trip(ledger, task, hotel, bank, desk, "plain")
    trip.fee, charge = 0, trip.tool(bank, "plain")

    def pay() -> str:
        """Tries again at a new quote."""
        with suppress(il.NotPerformed):
            return charge()
        trip.fee, trip.declines = 600, False
        return charge()

    trip.desk.build(pay)
    assert trip.desk.start()
    trip.declines = True
    with suppress(il.Refused):
        trip.desk.answer(True)
    assert trip.fee == 600 and not bank.charges


def test_a_misspelt_tool_stops_its_turn(task, bank):
    @il.protect(provider=bank.provider, intent=il.Intent("payment"), purpose="charge", currency="usd", name="pay")
    def pay(grant) -> str:
        return bank.charge(grant.token, 900)

    run = scripted_agents.OpenAI(task, False, [pay], [[("chnage_room", {}), ("pay", {})], "Done."])
    with pytest.raises(il.Unmet):
        run(run_config={"tool_not_found_behavior": "return_error_to_model"})
    assert not bank.charges


@pytest.mark.parametrize("desk", [*TAKE_A_LATE_YES, desks.Graph])
def test_a_quote_that_keeps_moving_is_no_edit(ledger, task, hotel, bank, desk):
    trip, quotes = Trip(ledger, task, hotel, bank, desk, "plain"), itertools.count(900)
    assert trip.desk.start()
    trip.price = lambda _: next(quotes)
    assert trip.desk.answer(True) and not bank.charges


@pytest.mark.parametrize("framework", [scripted_agents.OpenAI, scripted_agents.Pydantic])
def test_a_plain_tool_beside_an_approved_charge_needs_no_second_yes(task, hotel, bank, framework):
    def book() -> str:
        return (
            il.Attempt.current()
            .perform(
                ROOM, hotel.book, provider=hotel.provider, amount=300, purpose="book", currency="usd", request="a room"
            )
            .receipt
        )

    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        purpose="charge",
        currency="usd",
        needs=[ROOM],
        amount=il.total,
        name="pay",
    )
    def pay(grant) -> str:
        return bank.charge(grant.token, grant.amount)

    run = framework(task, False, [book, pay], [[("book", {}), ("pay", {})], "Done."], approved=["pay"])
    assert run(run(), [True, True]).result == "Done." and bank.total() == 300


@pytest.mark.parametrize("framework", [scripted_agents.OpenAI, scripted_agents.Pydantic])
def test_a_retried_yes_is_handed_its_new_charge(ledger, task, hotel, framework):
    def undo(claim):
        return il.Finding("cancelled", covers_amendments=True)

    provider = dataclasses.replace(hotel.provider, name=f"{task}-shop", cancel=undo)
    ledger.set_provider(provider)
    ledger.serve(provider)

    def tool(purpose, intent, **options):
        def call(grant) -> str:
            sent.append((purpose, grant.amount))
            return grant.token

        call.__name__ = purpose
        return il.protect(provider=provider, intent=intent, purpose=purpose, currency="usd", name=purpose, **options)(
            call
        )

    def fail(_):
        raise ConnectionError

    sent, payment = [], il.Intent("payment")
    charge = tool("charge", payment, amount=il.total, needs=[ROOM], if_differs="replace")
    ledger.run(task, "book", lambda _: tool("book", ROOM, amount=400)() and charge())
    tools = [tool("refund", payment, amount=20, key="noise"), tool("book", ROOM, amount=300, if_differs="swap"), charge]
    run = framework(task, False, tools, [*([(t.__name__, {})] for t in tools), fail, "Done."], approved=["charge"])
    paused = run()
    with pytest.raises(ConnectionError):
        run(paused, [True])
    assert run(paused, [True]).result == "Done." and sent[2:] == [("refund", 20), ("book", 300), ("charge", 280)]
