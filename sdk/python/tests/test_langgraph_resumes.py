"""Pauses of every kind, and what a resumed graph remembers."""

import asyncio
import operator
from contextlib import nullcontext, suppress
from typing import Annotated, TypedDict
from unittest.mock import patch

import pytest
from answers import Answer, answering
from langchain_core.callbacks import BaseCallbackHandler
from langchain_core.messages import AIMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.func import entrypoint
from langgraph.func import task as graph_task
from langgraph.graph import START, StateGraph
from langgraph.graph.message import add_messages
from langgraph.types import Command, interrupt

import intentledger as il
from intentledger.langgraph import _memory, arun_graph, run_graph, tool_node

THREAD = {"configurable": {"thread_id": 1}}


class State(TypedDict):
    log: Annotated[list, operator.add]


class Crash(Exception):
    pass


def chain(*nodes, **options):
    """A graph that runs functions of no arguments, or other graphs, in turn."""
    builder, previous = StateGraph(State), START
    for i, node in enumerate(nodes):
        builder.add_node(f"n{i}", node if hasattr(node, "invoke") else lambda _, node=node: {"log": [node()]})
        builder.add_edge(previous, f"n{i}")
        previous = f"n{i}"
    return builder.compile(**options)


def saved(*nodes, **options):
    return chain(*nodes, checkpointer=InMemorySaver(), **options)


def ask():
    return interrupt("Go on?")


@pytest.fixture(params=["blocking", "asyncio"])
def run(request, ledger, task):
    def run(graph, given, config=THREAD, **options):
        options.setdefault("requires", [])

        async def arun():
            async with il.AsyncLedger() as client:
                return await arun_graph(client, graph, given, config, task=task, step="trip", **options)

        if request.param == "asyncio":
            return asyncio.run(arun())
        return run_graph(ledger, graph, given, config, task=task, step="trip", **options)

    return answering(run)


@pytest.fixture
def book(hotel):
    @il.protect(provider=hotel.provider, intent=lambda name: il.Intent("lodging", name), name="book")
    def book(grant, name: str = "Larch") -> str:
        """Books a room."""
        if name == "Full":
            raise il.Declined("we are full")
        return hotel.book(grant, name)

    return book


@pytest.mark.parametrize("where", ["before", "after", "subgraph", "wrapped"])
def test_a_breakpoint_is_a_pause(run, book, hotel, where):
    graph = {
        "before": saved(str, book, interrupt_before=["n1"]),
        "after": saved(str, book, interrupt_after=["n0"]),
        "subgraph": saved(chain(str, book, interrupt_before=["n1"])),
        "wrapped": saved(str, book, interrupt_before=["n1"]) | (lambda state: state["log"]),
    }[where]
    assert [i.value for i in run(graph, {"log": []}).interrupts] == [None] and hotel.standing() == []
    assert not run(graph, None).interrupts and hotel.standing() == ["Larch"]


def test_the_pause_of_a_graph_on_another_thread_is_not_this_ones(run):
    inner = saved(ask)
    graph = saved(lambda: len(inner.invoke({"log": []}, {"configurable": {"thread_id": "2"}})["__interrupt__"]))
    assert run(graph, {"log": []}).result == {"log": [1]}


def test_the_callers_callbacks_still_run(run):
    class Counter(BaseCallbackHandler):
        starts = 0

        def on_chain_start(self, *_, **__):
            self.starts += 1

    own, bound = Counter(), Counter()
    run(saved(str).with_config(callbacks=[bound]), {"log": []}, THREAD | {"callbacks": [own]})
    assert own.starts == bound.starts == 2


@pytest.mark.parametrize("shape", ["node", "subgraph before", "subgraph around", "@task"])
def test_a_resume_remembers_what_its_checkpoints_hold(run, book, hotel, shape):
    def second():
        return book("Quay")

    @entrypoint(checkpointer=InMemorySaver())
    def flow(_):
        graph_task(book)().result()
        ask()
        ask()
        return second()

    graph = {
        "node": saved(book, ask, ask, second),
        "subgraph before": saved(chain(book), ask, ask, second),
        "subgraph around": saved(chain(book, ask, ask, second)),
        "@task": flow,
    }[shape]
    assert run(graph, {"log": []}).interrupts and run(graph, Answer(1)).interrupts
    assert not run(graph, Answer(1)).interrupts
    assert hotel.standing() == ["Larch", "Quay"]


def test_a_state_that_is_a_list(run, book, hotel):
    builder = StateGraph(Annotated[list, add_messages])
    builder.add_node("model", lambda _: AIMessage("", tool_calls=[{"id": "1", "name": "book", "args": {}}]))
    builder.add_node("tools", tool_node([book])).add_node("ask", lambda _: AIMessage(ask()))
    builder.add_edge(START, "model").add_edge("model", "tools").add_edge("tools", "ask")
    graph = builder.compile(checkpointer=InMemorySaver())
    assert [i.value for i in run(graph, [("user", "Go.")]).interrupts] == ["Go on?"]
    assert run(graph, Answer("Done.")).result == "Done." and hotel.standing() == ["Larch"]


@pytest.mark.parametrize("nest", [lambda node: node, chain], ids=["node", "subgraph"])
def test_a_node_that_runs_again_and_chooses_otherwise_drifts(run, book, hotel, nest):
    choices = iter(["Larch", "Quay"])
    graph = saved(nest(lambda: (book(next(choices)), ask())))
    assert run(graph, {"log": []}).interrupts
    with pytest.raises(il.Drift):
        run(graph, Answer(1))
    assert hotel.standing() == ["Larch"]


def test_an_effect_stays_forgotten_once_its_node_has_run_again_without_it(run, book, hotel):
    def first():
        if not hotel.standing():
            raise Crash(book())

    graph = saved(first, ask, lambda: book("Quay"))
    with pytest.raises(Crash):
        run(graph, {"log": []})
    assert run(graph, None).interrupts
    with pytest.raises(il.Drift):
        run(graph, Answer(1))
    assert hotel.standing() == ["Larch"]


@pytest.mark.parametrize("how", ["new input", "replay", "fork"])
def test_a_graph_that_goes_back_has_forgotten(run, book, hotel, how):
    choices = iter(["Larch", "Quay"])
    graph = saved(str, lambda: book(next(choices)), ask)
    assert run(graph, {"log": []}).interrupts
    before = next(state.config for state in graph.get_state_history(THREAD) if state.next == ("n1",))
    if how == "fork":
        graph.update_state(before, {"log": ["edited"]}, as_node="n0")
    with pytest.raises(il.Drift):
        run(graph, {"log": []} if how == "new input" else None, before if how == "replay" else THREAD)
    assert hotel.standing() == ["Larch"]


def test_a_call_that_was_left_undone_is_still_undone_after_a_pause(run, book):
    def try_to_book():
        with suppress(il.Refused):
            book("Full")

    graph = saved(try_to_book, ask)
    assert run(graph, {"log": []}).interrupts
    for given in (Answer(1), None):
        with pytest.raises(il.Unmet, match="lodging for full"):
            run(graph, given)
    assert run(graph, None, allow_undone=True).result == {"log": [None, 1]}


def test_the_adapters_notes_are_no_decisions_of_the_step(run, book, ledger, task):
    assert run(saved(book, ask), {"log": []}).interrupts
    with ledger.begin(task, "trip") as attempt:
        assert attempt.decisions == {}


@pytest.mark.parametrize("canceller", ["the graph", "another step"])
def test_a_graph_does_not_finish_on_an_effect_that_was_cancelled_during_its_pause(
    run, book, ledger, task, hotel, canceller
):
    def cancel(*_):
        return il.Attempt.current().cancel(next(iter(hotel.rooms))).state

    graph = saved(book, cancel if canceller == "the graph" else str, ask)
    assert run(graph, {"log": []}).interrupts
    if canceller == "the graph":
        assert not run(graph, Answer(1)).interrupts
    else:
        ledger.run(task, "undo", cancel)
        with pytest.raises(il.Undone):
            run(graph, Answer(1))


def pruned(graph):
    """Leaves each thread only its latest checkpoint, as a retention job does."""
    for checkpoints in (stored for thread in graph.checkpointer.storage.values() for stored in thread.values()):
        for old in sorted(checkpoints)[:-1]:
            del checkpoints[old]
    return graph


def wrapped(graph):
    return graph.with_retry(retry_if_exception_type=(ConnectionError,))


@pytest.mark.parametrize("resumed", [pruned, wrapped])
def test_a_graph_that_cannot_show_its_past_does_not_go_on_without_its_room(run, book, ledger, task, hotel, resumed):
    went_on = []
    graph = saved(book, str, ask, lambda: went_on.append(True))
    assert run(wrapped(graph) if resumed is wrapped else graph, {"log": []}).interrupts
    ledger.run(task, "call-off", lambda attempt: attempt.cancel(next(iter(hotel.rooms))).state)
    with pytest.raises(il.Undone):
        run(resumed(graph), Answer(1))
    assert not went_on


def test_a_wrapped_graph_remembers_its_calls(run, book, hotel):
    graph = wrapped(saved(book, ask))
    assert run(graph, {"log": []}).interrupts
    assert run(graph, Answer(1)).result == {"log": ["Larch", 1]}


@pytest.mark.parametrize("wrap", [wrapped, lambda graph: graph | (lambda state: state)], ids=["bound", "in a sequence"])
def test_a_wrapped_graph_does_not_pay_on_an_approval_from_before_a_change(run, book, ledger, task, bank, wrap):
    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        purpose="charge",
        currency="usd",
        needs=[il.Intent("lodging")],
        name="pay",
    )
    def pay(grant):
        return bank.charge(grant.token, 300 * len(grant.needs))

    ledger.run(task, "book", lambda _: book())
    graph = wrap(saved(ask, pay))
    assert run(graph, {"log": []}).interrupts
    ledger.run(task, "add", lambda _: book("Quay"))
    with pytest.raises(il.Stale):
        run(graph, Answer(1))
    assert bank.total() == 0


@pytest.mark.parametrize("gone", [None, "cancelled by the run", "cancelled by another step", "ended"])
def test_a_graph_that_was_paused_with_no_view_goes_on_only_if_its_room_stands(run, ledger, task, book, hotel, gone):
    def books():
        attempt = il.Attempt.current()
        book()
        tokens.append(token := next(iter(hotel.rooms)))
        if gone == "cancelled by the run":
            attempt.cancel(token)

    tokens, went_on = [], []
    graph = saved(books, ask, lambda: went_on.append(True))
    with ledger.begin(task, "trip") as attempt:  # Its calls are on record, but no pause and no view.
        attempt._state.calls.locate = _memory._place
        with patch("intentledger.langgraph._invocation._unattended", return_value=None):  # As under 0.7.0.
            (question,) = graph.invoke({"log": []}, THREAD)["__interrupt__"]
    (token,) = tokens
    if gone == "cancelled by another step":
        ledger.run(task, "call-off", lambda attempt: attempt.cancel(token).state)
    elif gone == "ended":
        ledger.report(token, "ended")
    is_refused = gone in ("cancelled by another step", "ended")
    with pytest.raises(il.Undone) if is_refused else nullcontext():
        run(graph, Command(resume={question.id: 1}))
    assert bool(went_on) != is_refused
