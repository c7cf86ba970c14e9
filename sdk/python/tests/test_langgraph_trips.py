"""What a model is told of effects that need each other, change, and answer late."""

import asyncio
import re
import time
from functools import partial

import pytest
from answers import Answer, answering
from langchain_core.messages import AIMessage
from langchain_core.tools import tool
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import tools_condition
from langgraph.types import interrupt

import intentledger as il
from intentledger.langgraph import arun_graph, cancel_effect, keep_effect, run_graph, tool_node

ROOM, CHARGE = il.Intent("lodging"), il.Intent("payment")


class Agent:
    """A turn of the script is a list of calls, or a function from the last tool message to one."""

    def __init__(self, ledger, task, hotel, *script, if_differs="swap"):
        self.script, self.heard = list(script), []

        @tool
        @il.protect(
            provider=hotel.provider,
            intent=ROOM,
            purpose="book",
            currency="usd",
            if_differs=if_differs,
            before=lambda: time.sleep(0.1),
            name="book",
        )
        def book(grant: il.Grant, name: str) -> str:
            """Books a room."""
            receipt = hotel.book(grant, name)
            return il.Pending(receipt) if name == "Slow" else receipt

        @tool
        @il.protect(
            provider=hotel.provider,
            intent=CHARGE,
            purpose="charge",
            currency="usd",
            needs=[ROOM],
            if_differs="replace",
            name="pay",
        )
        def pay(grant: il.Grant) -> str:
            """Pays for the room."""
            return hotel.book(grant, f"paid {grant.needs[0].receipt}")

        @tool
        @il.protect(
            provider=hotel.provider,
            intent=ROOM,
            amount=1,
            amends=lambda: ledger.standing(task).effects[0],
            name="extend",
        )
        def extend(grant: il.Grant) -> str:
            """Adds a night."""
            return hotel.book(grant, "a night")

        @tool
        def approval() -> str:
            """Asks a person."""
            return interrupt("Go on?")

        builder = StateGraph(MessagesState).add_node("model", self.model)
        builder.add_node("tools", tool_node([book, pay, extend, approval, keep_effect, cancel_effect]))
        builder.add_edge(START, "model").add_conditional_edges("model", tools_condition).add_edge("tools", "model")
        self.graph = builder.compile(checkpointer=InMemorySaver())

    def model(self, state):
        self.heard = [m.content for m in state["messages"] if m.type == "tool"]
        turn = self.script.pop(0) if self.script else []
        calls = enumerate(turn(self.heard[-1]) if callable(turn) else turn)
        calls = [{"id": f"{len(self.script)}/{i}", "name": name, "args": args} for i, (name, args) in calls]
        return {"messages": [AIMessage("" if calls else "Done.", tool_calls=calls)]}


def book(name):
    return [("book", {"name": name})]


PAY, ASK = [("pay", {})], {"messages": [("user", "Go.")]}


@pytest.fixture(params=["blocking", "asyncio"])
def run(request, ledger, task):
    config = {"configurable": {"thread_id": task}}

    async def arun(agent, given, **options):
        async with il.AsyncLedger() as client:
            return await arun_graph(client, agent.graph, given, config, task=task, step="trip", **options)

    def run(agent, given=ASK, **options):
        options.setdefault("requires", [])
        if request.param == "asyncio":
            return asyncio.run(arun(agent, given, **options))
        return run_graph(ledger, agent.graph, given, config, task=task, step="trip", **options)

    return answering(run)


@pytest.fixture
def agent(ledger, task, hotel):
    return partial(Agent, ledger, task, hotel)


def test_a_payment_waits_for_the_booking_of_its_turn(run, agent, hotel):
    assert run(agent(PAY + book("Harbour"))).result == "Done."
    assert hotel.standing() == ["Harbour", "paid Harbour"]


def test_a_payment_with_no_booking_is_told_what_is_missing(run, agent, hotel):
    model = agent(PAY, book("Harbour"), PAY)
    run(model)
    assert "must be done first" in model.heard[0] and "lodging" in model.heard[0]
    assert hotel.standing() == ["Harbour", "paid Harbour"]


@pytest.mark.parametrize("if_differs", ["swap", "replace"])
def test_a_change_and_its_payment_may_come_in_one_turn(run, agent, hotel, if_differs):
    run(agent(book("Harbour"), PAY, PAY + book("Station"), if_differs=if_differs))
    assert hotel.standing() == ["Station", "paid Station"]


def test_a_model_hears_of_the_stale_charge_and_can_keep_it(run, agent, hotel):
    def keep(heard):
        (charge,) = re.findall(r"payment.*token (\w+)", heard)
        return [("keep_effect", {"token": charge, "needs": []})]

    run(agent(book("Harbour"), PAY, book("Station"), keep))
    assert hotel.standing() == ["Station", "paid Harbour"]


def test_a_model_that_ignores_the_stale_charge_does_not_finish(run, agent):
    with pytest.raises(il.Unfounded):
        run(agent(book("Harbour"), PAY, book("Station")))


def test_a_model_hears_that_a_booking_is_pending(run, agent):
    model = agent(book("Slow"), PAY)
    with pytest.raises(il.Unmet):
        run(model, patience=0.2)
    assert model.heard[0].startswith("Slow\nThe provider has yet to confirm")
    assert "not confirmed yet" in model.heard[1]


@pytest.mark.parametrize("change", [book("Station"), [("extend", {})]])
@pytest.mark.parametrize("if_differs", ["swap", "replace"])
def test_a_graph_resumes_after_changing_its_own_effect(run, agent, change, if_differs):
    model = agent(book("Harbour"), change, [("approval", {})], if_differs=if_differs)
    assert run(model).interrupts
    assert run(model, Answer("yes")).result == "Done."
