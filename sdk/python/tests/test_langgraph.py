import asyncio
import re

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

ASK = {"messages": [("user", "Plan my trip.")]}
MAY, JUNE = {"start": "2030-05-03", "end": "2030-05-06"}, {"start": "2030-06-03", "end": "2030-06-06"}


class Crash(Exception):
    pass


def crash(_):
    raise Crash


class Agent:
    """A graph whose model follows a script. A turn is a list of calls, a final text, or a function that gives one."""

    def __init__(self, run, hotel, *script, if_differs="keep", is_async=False):
        self.run, self.script, self.heard = run, list(script), []
        protected = il.protect(
            provider=hotel.provider,
            intent=lambda start, end: il.Intent("lodging", span=il.nights(start, end)),
            if_differs=if_differs,
            name="protected",
        )

        def book(grant: il.Grant, name: str, start: str, end: str) -> str:
            """Books a room."""
            if name == "Palace":
                interrupt("That is dear. Go on?")
            return hotel.book(grant, name)

        async def abook(grant: il.Grant, name: str, start: str, end: str) -> str:
            """Books a room."""
            return book(grant, name, start, end)

        def approval() -> str:
            """Asks a person."""
            return interrupt("Go on?")

        self.book = tool("book")(protected(abook if is_async else book))
        graph = StateGraph(MessagesState)
        graph.add_node("model", self.model)
        graph.add_node("tools", tool_node([self.book, approval, keep_effect, cancel_effect]))
        graph.add_edge(START, "model")
        graph.add_conditional_edges("model", tools_condition)
        graph.add_edge("tools", "model")
        self.graph = graph.compile(checkpointer=InMemorySaver())

    def model(self, state):
        self.heard.append(state["messages"][-1].content)
        turn = self.script.pop(0)
        turn = turn(self.heard[-1]) if callable(turn) else turn
        if isinstance(turn, str):
            return {"messages": [AIMessage(turn)]}
        calls = [{"id": f"{len(self.heard)}-{i}", "name": name, "args": args} for i, (name, args) in enumerate(turn)]
        return {"messages": [AIMessage("", tool_calls=calls)]}

    def __call__(self, given=ASK, **more):
        return self.run(self.graph, given, {"configurable": {"thread_id": "1"}}, **more)


def book(name, dates):
    return "book", {"name": name, **dates}


@pytest.fixture(params=["blocking", "asyncio", "asyncio with blocking tools"])
def agent(request, ledger, task, hotel):
    names = {"task": task, "step": "plan", "requires": []}
    names |= {"lease": 60, "patience": 10}  # So only a release lets a retry in.

    async def arun(*args, **more):
        async with il.AsyncLedger() as client:
            return await arun_graph(client, *args, **names | more)

    @answering
    def run(*args, **more):
        if request.param == "blocking":
            return run_graph(ledger, *args, **names | more)
        return asyncio.run(arun(*args, **more))

    return lambda *script, **options: Agent(run, hotel, *script, is_async=request.param == "asyncio", **options)


def test_the_model_is_told_when_another_booking_stands(agent, hotel):
    with pytest.raises(Crash):
        agent([book("Harbour", MAY)], crash)()
    retry = agent([book("Station", MAY)], "Done.")
    assert list(retry.book.args) == ["name", "start", "end"]
    assert retry().result == agent()().result == "Done."
    assert retry.heard[1].startswith("Harbour\nNot done as asked")
    assert hotel.standing() == ["Harbour"]


@pytest.mark.parametrize(("choice", "standing"), [("cancel", ["Station"]), ("keep", ["Harbour", "Station"])])
def test_the_model_can_act_on_drift(agent, hotel, choice, standing):
    def follow(advice):
        return [(f"{choice}_effect", {"token": re.search(r"token (\w{20})", advice)[1]})]

    with pytest.raises(Crash):
        agent([book("Harbour", MAY)], crash)()
    assert agent([book("Station", JUNE)], follow, [book("Station", JUNE)], "Done.")().result == "Done."
    assert hotel.standing() == standing


def test_a_retry_that_forgets_a_booking_cannot_finish(agent):
    with pytest.raises(Crash):
        agent([book("Harbour", MAY)], crash)()
    with pytest.raises(il.Drift):
        agent("Nothing to do.")(brief=False)


def test_a_briefed_retry_need_not_repeat_anything(agent, hotel):
    with pytest.raises(Crash):
        agent([book("Harbour", MAY)], crash)()
    retry = agent("You are at the Harbour.")
    assert retry().result == "You are at the Harbour."
    ask, _ = retry.graph.get_state({"configurable": {"thread_id": "1"}}).values["messages"]
    assert "from 2030-05-03 until 2030-05-06" in ask.content and ask.content.endswith("\n\nPlan my trip.")
    assert hotel.standing() == ["Harbour"]


@pytest.mark.parametrize("rest", [[], [[book("Station", JUNE)]]])
def test_a_pause_releases_the_step_and_resumes(agent, hotel, rest):
    trip = agent([book("Harbour", MAY)], [("approval", {})], *rest, "Done.")
    assert [i.value for i in trip().interrupts] == ["Go on?"]
    assert trip(Answer("yes")).result == "Done."
    assert hotel.standing() == ["Harbour", "Station"][: 1 + len(rest)]


def test_parallel_calls_book_once_though_a_pause_repeats_them(agent, hotel):
    trip = agent([book("Harbour", MAY), book("Station", JUNE), ("approval", {})], "Done.")
    assert trip().interrupts
    assert trip(Answer("yes")).result == "Done."
    assert hotel.standing() == ["Harbour", "Station"]


def test_an_interrupt_inside_a_call_still_pauses(agent, hotel):
    trip = agent([book("Palace", MAY)], "Done.")
    assert trip().interrupts and hotel.standing() == []
    assert trip(Answer("yes")).result == "Done."
    assert hotel.standing() == ["Palace"]


def test_bad_arguments_go_back_to_the_model_but_being_fenced_does_not(agent, hotel, ledger, task):
    def superseded(_):
        ledger.begin(task, "plan", takeover=True)
        return [book("Harbour", MAY)]

    trip = agent([book("Harbour", MAY | {"start": "next Friday"})], superseded, "Done.")
    with pytest.raises(il.Fenced):
        trip()
    assert "next Friday" in trip.heard[1] and hotel.standing() == []


def test_a_graph_that_is_invoked_by_hand_cannot_finish_with_an_apology(ledger, task, hotel):
    def run(graph, given, config):
        return ledger.run(task, "plan", lambda _: graph.invoke(given, config)["messages"][-1].content)

    with pytest.raises(il.Unmet):
        Agent(run, hotel, [book("Harbour", MAY | {"start": "next Friday"})], "Sorry.")()


def test_a_model_that_is_told_what_fills_its_slot_may_finish_without_a_tool(agent, hotel):
    with pytest.raises(Crash):
        agent([book("Harbour", MAY)], crash)()
    assert agent([book("Station", MAY)], "You are at the Harbour.", if_differs="refuse")().result
    assert hotel.standing() == ["Harbour"]
