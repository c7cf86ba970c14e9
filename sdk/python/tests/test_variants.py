"""Which calls with equal arguments are one call: of tools that share a name, and with equal decimals."""

import dataclasses
import enum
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


def single():
    pass


def suite():
    pass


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


class OtherDesk:
    def book(self, grant, name):
        pytest.fail("its slot is held")


@pytest.mark.parametrize("kind", ["literal", "enum", "function", "attribute", "class", "lambda"])
def test_two_tools_with_one_name_do_not_pass_for_each_other(ledger, task, hotel, kind):
    protect = il.protect(provider=hotel.provider, intent=ROOM, if_differs="swap")
    lambdas = [
        lambda grant, name: hotel.book(grant, "a single"),
        lambda grant, name: hotel.book(grant, "a suite"),
    ]

    def make(i):
        if sizes := {"literal": ("single", "suite"), "enum": list(Size), "function": (single, suite)}.get(kind):
            return tool_for(hotel, sizes[i], if_differs="swap")
        if kind == "lambda":
            return protect(lambdas[i])
        return protect((OtherDesk() if kind == "class" and i else Desk(hotel, ("single", "suite")[i])).book)

    with ledger.begin(task, "book"):
        room = make(0)("Harbour")
    with pytest.raises(il.Differs, match="another tool"):
        ledger.run(task, "book", lambda _: make(1)("Harbour"))
    assert [ledger.run(task, "book", lambda _: make(0)("Harbour"))] == hotel.standing() == [room]


@pytest.mark.parametrize("of_run", [lambda _: uuid.uuid4().hex, lambda number: number], ids=["id", "count"])
def test_a_tool_that_is_made_anew_for_each_run_is_one_tool(ledger, task, hotel, of_run):
    with ledger.begin(task, "book"):
        room = tool_for(hotel, of_run(1))("Harbour")
    assert ledger.run(task, "book", lambda _: tool_for(hotel, of_run(2))("Harbour")) == room


def test_a_call_that_was_stored_with_no_variant_is_repeated(ledger, task, hotel):
    with ledger.begin(task, "book") as attempt:
        attempt.perform(ROOM, hotel.book, provider=hotel.provider, request={"name": "Harbour"}, tool="book")
    tools = tool_for(hotel, "single"), tool_for(hotel, "suite")
    assert ledger.run(task, "book", lambda _: tools[0]("Harbour")) == "a room"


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
        tools = [tool_for(hotel, beds) for beds in (1, 2)]
        tools[0].__name__, tools[1].__name__ = "book_single", "book_double"
        if framework is None:
            return graph_calling(ledger, task, tools, name)

        def crash(answers):
            raise LookupError(answers[0])

        with pytest.raises(LookupError) as crashed:
            framework(task, False, tools, [[(name, {"name": "Harbour"})], crash])()
        return crashed.value.args[0]

    assert told("book_single") == "1 at Harbour"
    assert told("book_double").startswith("Not done")
    assert told("book_single") == "1 at Harbour"


def test_one_function_that_is_offered_twice_is_one_tool(ledger, task, hotel):
    def reserve(grant: il.Grant, name: str) -> str:
        """Book a room."""
        return hotel.book(grant, name)

    tools = [il.protect(provider=hotel.provider, intent=ROOM, if_differs=how)(reserve) for how in ("refuse", "swap")]
    tools[0].__name__, tools[1].__name__ = names = "book_room", "change_room"
    assert [graph_calling(ledger, task, tools, name) for name in names] == ["Harbour", "Harbour"]


def test_a_lambda_that_a_deployment_has_moved_is_the_same_tool(ledger, task, hotel):
    def deployed(lines):
        source = "\n" * lines + "(lambda grant: grant.fence,\nlambda grant: grant.token)"
        return [il.protect(provider=hotel.provider, intent=ROOM)(tool) for tool in eval(source)][1]

    with ledger.begin(task, "book"):
        token = deployed(0)()
    assert ledger.run(task, "book", lambda _: deployed(1)()) == token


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
        return "held"

    book, book_suite = tool_for(hotel, "single"), tool_for(hotel, "suite")
    with il.Ledger(observe_only=True) as observer:
        for tool, price in (book, "300"), (book, "300.0"), (book_suite, "300"), (hold, "300"):
            with observer.begin(task, "book"):
                tool(Decimal(price))
        eventually(lambda: sum(observer.observed.values()) == 4)
        assert observer.observed == {"granted": 1, "repeat": 1, "differs": 2}
