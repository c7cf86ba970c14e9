"""Which calls with equal arguments are one call: of tools that share a name, and with equal decimals."""

import dataclasses
import enum
import functools
import json
import uuid
from decimal import Decimal

import pydantic
import pytest
from conftest import eventually
from langchain_core.messages import AIMessage
from langgraph.graph import START, MessagesState, StateGraph
from scripted_agents import OpenAI, Pydantic

import intentledger as il
from intentledger.langgraph import run_graph, tool_node

ROOM = il.Intent("lodging")


class Size(enum.Enum):
    SINGLE, SUITE = 1, 2


@dataclasses.dataclass(frozen=True)
class Cabin:
    beds: int


def tool_for(hotel, size, **options):
    @il.protect(provider=hotel.provider, intent=ROOM, **options)
    def book(grant: il.Grant, name: str) -> str:
        """Book a room."""
        return hotel.book(grant, f"{size} at {name}")

    return book


class Desk:
    def __init__(self, hotel, size):
        self.hotel, self.size = hotel, size

    def book(self, grant, name):
        return self.hotel.book(grant, self.size)


SIZES = {
    "text read at run time": json.loads('["single", "suite"]'),
    "number": (1, 2),
    "enum": list(Size),
    "frozen dataclass": (Cabin(1), Cabin(2)),
    "attribute": ("single", "suite"),
}


@pytest.mark.parametrize("kind", SIZES)
def test_two_tools_with_one_name_do_not_pass_for_each_other(ledger, task, hotel, kind):
    def make(size):
        if kind == "attribute":
            return il.protect(provider=hotel.provider, intent=ROOM, if_differs="swap")(Desk(hotel, size).book)
        return tool_for(hotel, size, if_differs="swap")

    first, second = SIZES[kind]
    with ledger.begin(task, "book"):
        room = make(first)("Harbour")
    with pytest.raises(il.Differs, match="another tool"):
        ledger.run(task, "book", lambda _: make(second)("Harbour"))
    assert [ledger.run(task, "book", lambda _: make(first)("Harbour"))] == hotel.standing() == [room]


def test_two_definitions_with_one_name_do_not_pass_for_each_other(ledger, task, hotel):
    protect = il.protect(provider=hotel.provider, intent=ROOM)
    single = protect(lambda grant: hotel.book(grant, "a single"))
    suite = protect(lambda grant: hotel.book(grant, "a suite"))
    with ledger.begin(task, "book"):
        single()
    with pytest.raises(il.Invalid, match="another function"):
        ledger.run(task, "book", lambda _: suite())
    assert ledger.run(task, "book", lambda _: single()) == "a single"


@pytest.mark.parametrize("stated", [{"name": "book"}, {"request": lambda name: name}], ids=["name", "request"])
def test_a_tool_that_is_made_anew_for_each_run_is_one_tool_if_it_says_so(ledger, task, hotel, stated):
    with ledger.begin(task, "book"):
        room = tool_for(hotel, uuid.uuid4().hex, **stated)("Harbour")
    assert ledger.run(task, "book", lambda _: tool_for(hotel, uuid.uuid4().hex, **stated)("Harbour")) == room


def test_a_name_matches_what_was_stored_under_the_functions_name(ledger, task, hotel):
    with ledger.begin(task, "book") as attempt:
        attempt.perform(ROOM, hotel.book, provider=hotel.provider, request={"name": "Harbour"}, tool="book")
    assert ledger.run(task, "book", lambda _: tool_for(hotel, "single", name="book")("Harbour")) == "a room"


def test_a_call_with_no_request_repeats_only_its_own_steps(ledger, task, hotel):
    def book(attempt):
        return attempt.perform(ROOM, hotel.book, provider=hotel.provider).receipt

    with ledger.begin(task, "book") as attempt:
        assert book(attempt) == book(attempt) == "a room"
    assert ledger.run(task, "book", book) == "a room"
    with pytest.raises(il.Differs, match="request"):
        ledger.run(task, "change", book)


@pytest.mark.parametrize("bind", ["closure", "partial"])
def test_a_retry_with_no_request_that_chooses_anew_is_refused(ledger, task, hotel, bind):
    def book(attempt, room):
        call = functools.partial(hotel.book, room=room) if bind == "partial" else lambda grant: hotel.book(grant, room)
        return attempt.perform(ROOM, call, provider=hotel.provider).receipt

    with ledger.begin(task, "book") as attempt:
        book(attempt, "Harbour")
    with pytest.raises(il.Differs):
        ledger.run(task, "book", lambda attempt: book(attempt, "Station"))
    assert ledger.run(task, "book", lambda attempt: book(attempt, "Harbour")) == "Harbour"


def test_two_calls_of_one_attempt_with_no_request_do_not_count_as_one(ledger, task, hotel):
    with ledger.begin(task, "book") as attempt:
        attempt.perform(ROOM, lambda grant: hotel.book(grant, "Harbour"), provider=hotel.provider)
        with pytest.raises(il.Invalid, match="request"):
            attempt.perform(ROOM, lambda grant: hotel.book(grant, "Station"), provider=hotel.provider)


@dataclasses.dataclass
class Choice:
    hotel: str


@pytest.mark.parametrize("holding", [lambda name: {"stay": {"hotel": name}}, lambda name: [name], Choice])
@pytest.mark.parametrize("as_tool", [False, True])
def test_two_calls_of_one_attempt_whose_choice_is_in_a_container_are_not_one(ledger, task, hotel, holding, as_tool):
    sent = []

    def book(choice):
        def send(grant):
            sent.append(str(choice))
            return hotel.book(grant, str(choice))

        if as_tool:
            return il.protect(provider=hotel.provider, intent=ROOM)(send)()
        return attempt.perform(ROOM, send, provider=hotel.provider).receipt

    with ledger.begin(task, "book") as attempt:
        assert [book(holding("Harbour"))] == [book(holding("Harbour"))] == sent
        with pytest.raises(il.Invalid, match="`choice`"):
            book(holding("Station"))


class Payer(pydantic.BaseModel):
    name: str = "Ada"
    _card: str = ""


def payer_with(card):
    payer = Payer()
    payer._card = card
    return payer


@dataclasses.dataclass
class Wallet:
    card: dataclasses.InitVar[str]

    def __post_init__(self, card):
        self._card = card


@pytest.mark.parametrize("holding", [payer_with, Wallet])
def test_a_field_that_is_not_stored_still_parts_two_calls(ledger, task, hotel, holding):
    book = tool_for(hotel, "a room")
    with ledger.begin(task, "book"):
        room = book(holding("visa"))
    with pytest.raises(il.Differs):
        ledger.run(task, "book", lambda _: book(holding("amex")))
    assert ledger.run(task, "book", lambda _: book(holding("visa"))) == room


def graph_calling(ledger, task, tools, name):
    def model(_):
        return {"messages": [AIMessage("", tool_calls=[{"id": "1", "name": name, "args": {"name": "Harbour"}}])]}

    def answer(state):
        raise LookupError(state["messages"][-1].content)

    builder = StateGraph(MessagesState).add_node(model).add_node("tools", tool_node(tools)).add_node(answer)
    graph = builder.add_edge(START, "model").add_edge("model", "tools").add_edge("tools", "answer").compile()
    with pytest.raises(LookupError) as told:
        run_graph(ledger, graph, {"messages": []}, task=task, step="plan")
    return told.value.args[0]


@pytest.mark.parametrize("framework", [OpenAI, Pydantic, None], ids=["OpenAI", "Pydantic", "LangGraph"])
def test_an_agent_tells_a_factorys_tools_apart_by_the_names_that_its_model_sees(ledger, task, hotel, framework):
    def told(name):
        tools = [tool_for(hotel, [beds]) for beds in (1, 2)]
        tools[0].__name__, tools[1].__name__ = "book_single", "book_double"
        if framework is None:
            return graph_calling(ledger, task, tools, name)

        def crash(answers):
            raise LookupError(answers[0])

        with pytest.raises(LookupError) as crashed:
            framework(task, False, tools, [[(name, {"name": "Harbour"})], crash])()
        return crashed.value.args[0]

    assert told("book_single") == "[1] at Harbour"
    assert told("book_double").startswith("Not done")
    assert told("book_single") == "[1] at Harbour"


def test_one_function_that_is_offered_twice_is_one_tool(ledger, task, hotel):
    def reserve(grant: il.Grant, name: str) -> str:
        """Book a room."""
        return hotel.book(grant, name)

    tools = [il.protect(provider=hotel.provider, intent=ROOM, if_differs=how)(reserve) for how in ("refuse", "swap")]
    tools[0].__name__, tools[1].__name__ = names = "book_room", "change_room"
    assert [graph_calling(ledger, task, tools, name) for name in names] == ["Harbour", "Harbour"]


class Stay(pydantic.BaseModel):
    prices: list[Decimal]
    code: str = "7"


@dataclasses.dataclass
class Quote:
    by_night: dict[int, Decimal]


@pytest.mark.parametrize("priced", [Decimal, lambda p: Stay(prices=["1", p]), lambda p: Quote({3: Decimal(p)})])
def test_equal_decimals_are_one_call(ledger, task, hotel, priced):
    book = tool_for(hotel, "a room", if_differs="replace")
    with ledger.begin(task, "book"):
        room = book(priced("300"))
    with ledger.begin(task, "book"):
        assert book(priced("300.0")) == room
    assert [effect.state for effect in ledger.effects(task)] == ["committed"]
    assert ledger.run(task, "book", lambda _: book(priced("300.5"))) != room


def test_a_code_beside_a_decimal_is_still_compared_as_text(ledger, task, hotel):
    book = tool_for(hotel, "a room")
    with ledger.begin(task, "book"):
        book(Stay(prices=["7"], code="7"))
    with pytest.raises(il.Differs):
        ledger.run(task, "book", lambda _: book(Stay(prices=["7"], code="007")))


def test_an_observer_judges_tools_and_decimals_as_protection_does(task, hotel):
    @il.protect(provider=hotel.provider, intent=ROOM)
    def hold(grant, name):
        return grant.token

    book, book_suite = tool_for(hotel, "single"), tool_for(hotel, "suite")
    with il.Ledger(observe_only=True) as observer:
        for tool, price in (book, "300"), (book, "300.0"), (book_suite, "300"), (hold, "300"):
            with observer.begin(task, "book"):
                tool(Decimal(price))
        eventually(lambda: sum(observer.observed.values()) == 4)
        assert observer.observed == {"granted": 1, "repeat": 1, "differs": 2}
