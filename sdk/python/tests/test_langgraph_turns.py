"""The protected calls of one turn, and the kinds of tool that LangGraph has."""

import asyncio
import time
import uuid
from contextlib import nullcontext
from typing import Annotated

import pytest
from answers import Answer, addressed
from langchain_core.messages import AIMessage, ToolMessage
from langchain_core.runnables import RunnableConfig
from langchain_core.tools import InjectedToolCallId, tool
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.prebuilt import InjectedState, ToolRuntime, tools_condition
from langgraph.types import Command, Send, interrupt

import intentledger as il
from intentledger.langgraph import arun_graph, cancel_effect, run_graph, tool_node

ROOM, PRICES = il.Intent("lodging"), {"Larch": 300, "Quay": 450, "Palace": 5000}


class State(MessagesState):
    guest: str
    booked: str


class Trip:
    """Runs graphs of one turn. `mode` is how its calls are run."""

    def __init__(self, ledger, task, mode):
        self.ledger, self.task, self.mode = ledger, task, mode
        self.call_id = lambda: uuid.uuid4().hex

    def start(self, tools, *calls):
        def model(state):
            if len(state["messages"]) > 1:
                self.answers = {m.name: m for m in state["messages"] if m.type == "tool"}
                return {"messages": [AIMessage("Done.")]}
            turn = [{"id": self.call_id(), "name": name, "args": args} for name, args in calls]
            return {"messages": [AIMessage("", tool_calls=turn)]}

        def route(state):
            turn = state["messages"][-1].tool_calls
            if self.mode == "sends":
                return [Send("tools", [call]) for call in turn]
            return "tools" if turn else END

        builder = StateGraph(State).add_node(model).add_node("tools", tool_node(tools))
        builder.add_edge(START, "model").add_conditional_edges("model", route).add_edge("tools", "model")
        self.graph = builder.compile(checkpointer=InMemorySaver())
        self.config = {"configurable": {"thread_id": uuid.uuid4().hex}}
        if self.mode == "serial":
            self.config["max_concurrency"] = 1
        return self.run({"messages": [("user", "Go.")], "guest": "guest-1"})

    def run(self, given):
        async def arun():
            async with il.AsyncLedger() as client:
                return await arun_graph(
                    client, self.graph, given, self.config, task=self.task, step="trip", requires=[]
                )

        if self.mode == "asyncio":
            return asyncio.run(arun())
        return run_graph(self.ledger, self.graph, given, self.config, task=self.task, step="trip", requires=[])


@pytest.fixture(params=["threads", "asyncio", "serial", "sends"])
def trip(request, ledger, task):
    ledger.set_task(task, budgets={"trip": 1000})
    return Trip(ledger, task, request.param)


@pytest.fixture
def tools(request, hotel, bank):
    queued = "trip" in request.fixturenames and request.getfixturevalue("trip").mode == "serial"

    def approve(name):
        return interrupt("That is dear. Go on?") if name == "Grand" else None

    @il.protect(
        provider=hotel.provider,
        intent=lambda guest, night: il.Intent("lodging", guest, il.Span(il.day(night), il.day(night) + 1)),
        purpose="book",
        currency="usd",
        budget="trip",
        amount=lambda name: PRICES.get(name, 0),
        before=None if queued else approve,
        name="book",  # A queued call cannot be asked about in time.
    )
    def book(grant, name: str, guest: str = "guest-1", night: str = "2030-05-03") -> str:
        """Books a room."""
        return hotel.book(grant, name)

    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        purpose="charge",
        currency="usd",
        budget="trip",
        amount=lambda cents: cents,
        name="charge",
    )
    def charge(grant, cents: int) -> str:
        """Charges the card."""
        return bank.charge(grant.token, cents)

    def look_up_and_book(name: str) -> str:
        """Is slow, and is not itself protected."""
        time.sleep(0.4)
        return book(name)

    return [book, charge, look_up_and_book, cancel_effect]


def booked_before(trip, tools):
    with trip.ledger.begin(trip.task, "trip"):
        tools[0]("Larch")


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    ("earlier", "room"),
    [
        (True, {"name": "Quay"}),
        (True, {"name": "Larch", "night": "2030-06-03"}),
        (False, {"name": "Palace"}),
        (False, {"name": "Quay", "night": "next Friday"}),
    ],
    ids=["differs", "drifts", "over budget", "bad date"],
)
def test_no_call_of_a_turn_is_sent_if_one_would_be_refused(trip, tools, hotel, bank, earlier, room, order):
    if earlier:
        booked_before(trip, tools)
    with pytest.raises(il.Unmet) as unmet:
        trip.start(tools, *[("charge", {"cents": 450}), ("book", room)][::order])
    assert unmet.value.result == "Done." and "of this turn" in trip.answers["charge"].content
    assert (hotel.standing(), bank.total()) == (["Larch"] * earlier, 0)


@pytest.mark.parametrize("call_id", ["call_0", ""])
def test_calls_with_one_id_are_still_one_turn(trip, tools, hotel, bank, call_id):
    trip.call_id = lambda: call_id
    with pytest.raises(il.Unmet):
        trip.start(tools, ("book", {"name": "Palace"}), ("charge", {"cents": 450}))
    assert (hotel.standing(), bank.total()) == ([], 0)


def test_calls_that_fit_the_budget_only_one_by_one_are_not_sent(trip, tools, hotel, bank):
    with pytest.raises(il.Unmet):
        trip.start(tools, ("book", {"name": "Quay"}), ("charge", {"cents": 600}))
    assert (hotel.standing(), bank.total()) == ([], 0)


def test_equal_intents_count_once(trip, tools, hotel, bank):
    assert trip.start(tools, *[("book", {"name": "Quay"}), ("charge", {"cents": 450})] * 2).result == "Done."
    assert (hotel.standing(), bank.total()) == (["Quay"], 450)


@pytest.mark.parametrize("order", [1, -1])
def test_drift_does_not_depend_on_the_order_of_a_turn(trip, tools, hotel, order):
    booked_before(trip, tools)
    calls = [("book", {"name": "Quay", "guest": "guest-2"}), ("book", {"name": "Larch"})]
    assert trip.start(tools, *calls[::order]).result == "Done."
    assert hotel.standing() == ["Larch", "Quay"]


def test_arguments_that_do_not_fit_the_schema_leave_the_call_undone(trip, tools, bank):
    with pytest.raises(il.Unmet):
        trip.start(tools, ("book", {}), ("charge", {"cents": 450}))
    assert bank.total() == 0


parallel = pytest.mark.parametrize("trip", ["threads", "asyncio", "sends"], indirect=True)


@parallel
@pytest.mark.parametrize(("name", "paid"), [("Larch", 300), ("Quay", 0)])
def test_a_retry_waits_to_see_what_a_slow_plain_tool_claims(trip, tools, bank, name, paid):
    booked_before(trip, tools)
    try:
        trip.start(tools, ("charge", {"cents": PRICES[name]}), ("look_up_and_book", {"name": name}))
    except il.Unmet:
        assert not paid
    assert bank.total() == paid


def test_a_cancel_and_a_booking_go_in_the_models_order(trip, tools, hotel):
    booked_before(trip, tools)
    turn = [("cancel_effect", {"token": next(iter(hotel.rooms))}), ("book", {"name": "Quay"})]
    with pytest.raises(il.Unmet):
        trip.start(tools, *reversed(turn))
    assert hotel.standing() == ["Larch"]
    assert trip.start(tools, *turn).result and hotel.standing() == ["Quay"]


def test_a_cancel_is_not_sent_beside_a_booking_that_would_be_refused(trip, tools, hotel):
    booked_before(trip, tools)
    with pytest.raises(il.Unmet):
        trip.start(tools, ("cancel_effect", {"token": next(iter(hotel.rooms))}), ("book", {"name": "Palace"}))
    assert hotel.standing() == ["Larch"]


@parallel
def test_a_cancel_waits_for_the_approval_of_its_turn(trip, tools, hotel):
    booked_before(trip, tools)
    asked = trip.start(
        tools, ("cancel_effect", {"token": next(iter(hotel.rooms))}), ("book", {"name": "Grand"})
    ).interrupts
    with pytest.raises(il.Unmet):
        trip.run(addressed(Answer(False), asked))
    assert hotel.standing() == ["Larch"]


def test_a_charge_does_not_follow_a_booking_that_is_declined(trip, tools, hotel, bank):
    @il.protect(provider=hotel.provider, intent=ROOM)
    def full(grant) -> str:
        """Books a room."""
        time.sleep(0.2)
        raise il.Declined("sold out")

    with pytest.raises(il.Unmet):
        trip.start([*tools, full], ("full", {}), ("charge", {"cents": 450}))
    assert bank.total() == 0 and "sold out" in trip.answers["full"].content


def test_a_charge_does_not_go_beside_a_call_of_an_unknown_tool(trip, tools, bank):
    with pytest.raises(il.Unmet):
        trip.start(tools, ("bok", {"name": "Quay"}), ("charge", {"cents": 450}))
    assert bank.total() == 0


def test_a_turn_is_withheld_if_a_queued_call_has_yet_to_be_approved(ledger, task, tools, hotel, bank):
    ledger.set_task(task, budgets={"trip": 1000})
    trip = Trip(ledger, task, "serial")
    with pytest.raises(il.Unmet):
        trip.start(tools, ("charge", {"cents": 450}), ("book", {"name": "Quay"}))
    assert (hotel.standing(), bank.total()) == ([], 0) and "one at a time" in trip.answers["charge"].content


@parallel
@pytest.mark.parametrize("protected", [True, False], ids=["in before", "in plain tools"])
def test_each_answer_goes_to_its_own_question(trip, hotel, bank, protected):
    def ask_about_room():
        time.sleep(0.2)
        return interrupt("Book?")

    def ask_about_card():
        return interrupt("Charge?")

    @il.protect(provider=hotel.provider, intent=ROOM, before=ask_about_room if protected else None, name="book")
    def book(grant) -> str:
        """Books a room."""
        return hotel.book(grant)

    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        purpose="charge",
        currency="usd",
        before=ask_about_card if protected else None,
        name="charge",
    )
    def charge(grant) -> str:
        """Charges the card."""
        return bank.charge(grant.token, 300)

    plain = [
        tool("book", description="Books.")(lambda: book() if ask_about_room() else "No."),
        tool("charge", description="Charges.")(lambda: charge() if ask_about_card() else "No."),
    ]
    run, asked = trip.start([book, charge] if protected else plain, ("book", {}), ("charge", {})), []
    with pytest.raises(il.Unmet) if protected else nullcontext():
        while run.interrupts:
            (question,) = run.interrupts
            asked.append(question.value)
            answer = question.value == "Book?"
            run = trip.run(Command(resume={question.id: answer}))
    assert asked == ["Book?", "Charge?"] and bank.total() == 0


@parallel
@pytest.mark.parametrize("approved", [True, False])
def test_a_turn_waits_for_the_approval_of_one_of_its_calls(trip, tools, hotel, bank, approved):
    paused = trip.start(tools, ("charge", {"cents": 450}), ("book", {"name": "Grand"}))
    assert [i.value for i in paused.interrupts] == ["That is dear. Go on?"]
    assert (hotel.standing(), bank.total(), trip.ledger.get_task(trip.task).open) == ([], 0, [])
    resume = Command(resume={paused.interrupts[0].id: approved})
    if approved:
        assert trip.run(resume).result == "Done."
    else:
        with pytest.raises(il.Unmet):
            trip.run(resume)
    assert (hotel.standing(), bank.total()) == (["Grand"] * approved, 450 * approved)


def retried(trip, book):
    """Runs a call of `book` in a graph that cannot finish, and then again on another thread."""
    with pytest.raises(il.Unmet):
        trip.run = lambda given: run_graph(
            trip.ledger, trip.graph, given, trip.config, task=trip.task, step="trip", requires=[il.Intent("car")]
        )
        trip.start([book], ("book", {"name": "Larch"}))
    del trip.run
    assert trip.start([book], ("book", {"name": "Larch"})).result == "Done."
    return trip.answers["book"]


def test_injected_arguments_reach_the_tool_and_stay_out_of_the_request(trip, hotel):
    @il.protect(provider=hotel.provider, intent=lambda guest: il.Intent("lodging", guest), name="book")
    def book(
        grant,
        name: str,
        runtime: ToolRuntime,
        config: "RunnableConfig",
        state: Annotated[dict, InjectedState],
        guest: Annotated[str, InjectedState("guest")],
        call_id: Annotated[str, InjectedToolCallId],
    ) -> str:
        """Books a room."""
        assert runtime.tool_call_id == call_id and state["guest"] == guest and config["configurable"]["thread_id"]
        return hotel.book(grant, name)

    assert retried(trip, book).content == "Larch"
    assert [c.request for c in trip.ledger.effects(trip.task)] == [{"name": "Larch", "guest": "guest-1"}]


def test_a_command_updates_the_state_on_a_retry_too(trip, hotel):
    @il.protect(provider=hotel.provider, intent=ROOM, name="book")
    def book(grant, name: str, runtime: ToolRuntime) -> Command:
        """Books a room."""
        message = ToolMessage(hotel.book(grant, name), tool_call_id=runtime.tool_call_id)
        return Command(update={"booked": name, "messages": [message]})

    assert retried(trip, book).content == "Larch" == trip.graph.get_state(trip.config).values["booked"]
    assert hotel.standing() == ["Larch"]


def test_a_tool_with_an_artifact(trip, hotel):
    @tool(response_format="content_and_artifact")
    @il.protect(provider=hotel.provider, intent=ROOM, name="book")
    def book(grant, name: str) -> tuple[str, bytes]:
        """Books a room."""
        return hotel.book(grant, name), b"%PDF\xff"

    answer = retried(trip, book)
    assert (answer.content, answer.artifact) == ("Larch", b"%PDF\xff")


def test_a_pause_does_not_lift_the_drift_guard(ledger, task, tools, bank):
    ledger.set_task(task, budgets={"trip": 1000})
    booked_before(Trip(ledger, task, "threads"), tools)
    script = [[("book", {"name": "Quay"})], [("ask", {})], [("charge", {"cents": 450})], []]

    def ask() -> str:
        """Asks a person."""
        return interrupt("Pay?")

    def model(_):
        calls = [{"id": uuid.uuid4().hex, "name": name, "args": args} for name, args in script.pop(0)]
        return {"messages": [AIMessage("", tool_calls=calls)]}

    builder = StateGraph(MessagesState).add_node(model).add_node("tools", tool_node([*tools, ask]))
    builder.add_edge(START, "model").add_conditional_edges("model", tools_condition).add_edge("tools", "model")
    graph, config = builder.compile(checkpointer=InMemorySaver()), {"configurable": {"thread_id": "1"}}
    asked = run_graph(
        ledger, graph, {"messages": [("user", "Go.")]}, config, task=task, step="trip", requires=[]
    ).interrupts
    with pytest.raises(il.Unmet):
        run_graph(ledger, graph, addressed(Answer(True), asked), config, task=task, step="trip", requires=[])
    assert bank.total() == 0


@pytest.mark.parametrize("trip", ["serial"], indirect=True)
def test_a_long_turn_is_judged_whole(trip, tools, hotel):
    rooms = [("book", {"name": "Free", "guest": f"guest-{i}"}) for i in range(50)]
    with pytest.raises(il.Unmet):
        trip.start(tools, *rooms, ("charge", {"cents": 5000}))
    assert hotel.standing() == []
    assert trip.start(tools, *rooms, ("charge", {"cents": 450})).result and len(hotel.standing()) == 50


def test_no_room_is_booked_if_a_shared_card_cannot_pay_for_it(trip, ledger, task, hotel, bank):
    ledger.set_account(task, limit=299, currency="usd")

    @il.protect(provider=hotel.provider, intent=il.Intent("lodging", task), exclusive=True, name="book")
    def book(grant, name: str) -> str:
        """Books a room."""
        return hotel.book(grant, name)

    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        purpose="charge",
        currency="usd",
        amount=300,
        accounts=lambda card: card,
        name="charge",
    )
    def charge(grant, card: str) -> str:
        """Charges the card."""
        return bank.charge(grant.token, 300)

    with pytest.raises(il.Unmet):
        trip.start([book, charge], ("book", {"name": "Larch"}), ("charge", {"card": task}))
    assert "What is left is 299" in trip.answers["charge"].content and hotel.standing() == []
    ledger.set_account(task, limit=300, currency="usd")
    trip.start([book, charge], ("book", {"name": "Larch"}), ("charge", {"card": task}))
    assert (hotel.standing(), bank.total()) == (["Larch"], 300)
