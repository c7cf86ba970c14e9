"""Which calls with equal arguments are one call: of tools that share a name, and with equal decimals."""

import dataclasses
import functools
import uuid
from decimal import Decimal

import pydantic
import pytest
from conftest import eventually
from langchain_core.messages import AIMessage
from langgraph.graph import START, MessagesState, StateGraph
from scripted_agents import OpenAI, Pydantic

import intentledger as il
from intentledger._core import makers
from intentledger.langgraph import run_graph, tool_node

ROOM = il.Intent("lodging")


def tool_for(hotel, size, **options):
    @il.protect(provider=hotel.provider, intent=ROOM, **options or {"name": "book"})
    def book(grant: il.Grant, name: str) -> str:
        """Book a room."""
        return hotel.book(grant, f"{size} at {name}")

    return book


def single_room_tool(hotel):
    @il.protect(provider=hotel.provider, intent=ROOM)
    def book(grant: il.Grant, name: str) -> str:
        """Book a single room."""
        return grant.token and f"single at {name}"

    return book


def double_room_tool(hotel):
    @il.protect(provider=hotel.provider, intent=ROOM)
    def book(grant: il.Grant, name: str) -> str:
        """Book a double room."""
        return grant.token and f"double at {name}"

    return book


def closure_over(choice):
    def book(grant):
        return choice["hotel"]

    return book


def logged(function):
    return functools.wraps(function)(lambda *args, **kwargs: function(*args, **kwargs))


class Desk:
    def book(self, grant):
        return grant.token

    @logged
    def book_and_log(self, grant):
        return grant.token


def book_cabin(grant, cabin="economy"):
    return grant.token


def in_cabin(cabin):
    return functools.wraps(book_cabin)(lambda grant: book_cabin(grant, cabin))


UNSTATED = {
    "closes over `cabin`": in_cabin("business"),
    "book_cabin belongs to": functools.wraps(book_cabin)(functools.partial(book_cabin, cabin="business")),
    "closes over `choice`": closure_over({"hotel": "Harbour"}),
    "book closes over": logged(closure_over({"hotel": "Harbour"})),
    "book belongs to an object": Desk().book,
    "book_and_log belongs to an object": Desk().book_and_log,
    "has no name": lambda grant: grant.token,
}


@pytest.mark.parametrize("why", UNSTATED)
def test_a_tool_that_may_hide_a_choice_is_refused_as_it_is_defined(why):
    protect = functools.partial(il.protect, provider="hotels", intent=ROOM)
    with pytest.raises(TypeError, match=f"{why}.*`request`.*`name`"):
        protect()(UNSTATED[why])
    for stated in {"name": "book"}, {"request": lambda: "Harbour"}, {"purpose": "capture"}:
        protect(**stated)(UNSTATED[why])


def test_a_decorator_that_holds_only_its_function_hides_no_choice():
    il.protect(provider="hotels", intent=ROOM)(logged(book_cabin))


def test_a_partial_is_refused_clearly():
    with pytest.raises(TypeError, match="function or a method"):
        il.protect(provider="hotels", intent=ROOM)(functools.partial(book_cabin, cabin="business"))


def test_a_factorys_tools_differ_by_their_requests(ledger, task, hotel):
    def book(size):
        return tool_for(hotel, size, request=lambda name: [name, size])("Harbour")

    with ledger.begin(task, "book"):
        room = book("single")
    with pytest.raises(il.Differs):
        ledger.run(task, "book", lambda _: book("suite"))
    assert [ledger.run(task, "book", lambda _: book("single"))] == hotel.standing() == [room]


def test_two_definitions_with_one_name_do_not_pass_for_each_other(ledger, task, hotel):
    with ledger.begin(task, "book"):
        room = single_room_tool(hotel)("Harbour")
    makers._makers.clear()  # The retry runs in another process.
    with pytest.raises(il.Differs, match="another tool"):
        ledger.run(task, "book", lambda _: double_room_tool(hotel)("Harbour"))
    assert ledger.run(task, "book", lambda _: single_room_tool(hotel)("Harbour")) == room


@pytest.mark.parametrize("stated", [{"name": "book"}, {"request": lambda name: name}], ids=["name", "request"])
def test_a_tool_that_is_made_anew_for_each_run_is_one_tool_if_it_says_so(ledger, task, hotel, stated):
    with ledger.begin(task, "book"):
        room = tool_for(hotel, uuid.uuid4().hex, **stated)("Harbour")
    assert ledger.run(task, "book", lambda _: tool_for(hotel, uuid.uuid4().hex, **stated)("Harbour")) == room


def test_a_name_matches_what_was_stored_under_the_functions_name(ledger, task, hotel):
    with ledger.begin(task, "book") as attempt:
        attempt.perform(ROOM, hotel.book, provider=hotel.provider, request={"name": "Harbour"}, tool="book")
    assert ledger.run(task, "book", lambda _: tool_for(hotel, "single", name="book")("Harbour")) == "a room"


@pytest.mark.parametrize("observe_only", [False, True])
def test_a_call_with_no_request_is_refused_in_its_first_run(task, hotel, observe_only):
    with il.Ledger(observe_only=observe_only) as ledger:
        for work in (
            lambda attempt: attempt.perform(ROOM, hotel.book, provider=hotel.provider),
            lambda attempt: attempt.perform_all([il.Item(ROOM, request=None)], list, provider=hotel.provider),
        ):
            with pytest.raises(il.Invalid, match="`request`"):
                ledger.run(task, "book", work)
        with pytest.raises(il.Invalid, match="`request`"):
            ledger.step(task, "book").perform(ROOM, hotel.book, provider=hotel.provider)
    assert hotel.standing() == []


def test_a_retry_is_judged_by_its_request_and_not_by_its_function(ledger, task, hotel):
    def book(attempt, job):
        return attempt.perform(ROOM, lambda g: hotel.book(g, str(job)), provider=hotel.provider, request=job["hotel"])

    with ledger.begin(task, "book") as attempt:
        first = book(attempt, {"hotel": "Harbour", "delivery": 1})
    with ledger.begin(task, "book") as attempt:
        with pytest.raises(il.Differs):
            book(attempt, {"hotel": "Station", "delivery": 2})
        assert book(attempt, {"hotel": "Harbour", "delivery": 2}).token == first.token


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
        run_graph(ledger, graph, {"messages": []}, task=task, step="plan", requires=[])
    return told.value.args[0]


@pytest.mark.parametrize("framework", [OpenAI, Pydantic, None], ids=["OpenAI", "Pydantic", "LangGraph"])
def test_an_agent_tells_a_factorys_tools_apart_by_the_names_that_its_model_sees(ledger, task, hotel, framework):
    def told(name):
        tools = [single_room_tool(hotel), double_room_tool(hotel)]
        tools[0].__name__, tools[1].__name__ = "book_single", "book_double"
        if framework is None:
            return graph_calling(ledger, task, tools, name)

        def crash(answers):
            raise LookupError(answers[0])

        with pytest.raises(LookupError) as crashed:
            framework(task, False, tools, [[(name, {"name": "Harbour"})], crash])()
        return crashed.value.args[0]

    assert told("book_single") == "single at Harbour"
    assert told("book_double").startswith("Not done")
    assert told("book_single") == "single at Harbour"


def test_one_function_that_is_offered_twice_is_one_tool(ledger, task, hotel):
    def reserve(grant: il.Grant, name: str) -> str:
        """Book a room."""
        return grant.token and name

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
    book = tool_for(hotel, "a room", name="book", if_differs="replace")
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

    book, book_suite = tool_for(hotel, "single"), tool_for(hotel, "suite", name="book_suite")
    with il.Ledger(observe_only=True) as observer:
        for tool, price in (book, "300"), (book, "300.0"), (book_suite, "300"), (hold, "300"):
            with observer.begin(task, "book"):
                tool(Decimal(price))
        eventually(lambda: sum(observer.observed.values()) == 4)
        assert observer.observed == {"granted": 1, "repeat": 1, "differs": 2}
