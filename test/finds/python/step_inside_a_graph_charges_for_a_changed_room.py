#!/usr/bin/env python3
"""A node of an outer graph runs an agent as a step, with run_graph. The agent asks to charge for a room of 300.
The room becomes one of 900, and the yes charges 900.

The control puts run_graph around the outer graph."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, PAYMENT, Failed, books, il, listed, main, need, paid, worker
from graphs import ASK, Model, deliver, is_paused, run_graph, saver
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command
from trip import pay, set_room

TASK = "trip"


def build(saver):
    agent = create_agent(
        Model(turns=[[("pay", {})], "That is all."]), [pay], middleware=[HumanInTheLoopMiddleware({"pay": True})]
    )

    def as_a_step(state):
        return {
            "messages": [("ai", run_graph(il.Ledger(), agent, state, task=TASK, step="pay", requires=[PAYMENT]).result)]
        }

    return (
        StateGraph(MessagesState)
        .add_node("pay", agent if CONTROL else as_a_step)
        .add_edge(START, "pay")
        .compile(checkpointer=saver)
    )


def invoke(given):
    state = build(saver(TASK)).invoke(given, {"configurable": {"thread_id": TASK}})
    asked = {question.id: question.value for question in state.get("__interrupt__", ())}
    return ("paused", asked) if asked else ("done", state["messages"][-1].content)


def job(given):
    return deliver(build, TASK, given, requires=[PAYMENT]) if CONTROL else worker(invoke, given)


def case():
    set_room(TASK, "book", "Harbour", 300)
    first = job(ASK)
    if isinstance(first, Failed) and first.kind == "Invalid" and not CONTROL and not paid(TASK):
        return None  # Such a graph may be refused.
    need(is_paused(first), f"it did not ask: {first}")
    set_room(TASK, "change", "Palace", 900)
    got = job(Command(resume={key: {"decisions": [{"type": "approve"}]} for key in first[1]}))
    print(f"the yes gave {got}; books {books(TASK)}; listed {listed(TASK)}")
    return f"{paid(TASK)} was charged on an approval of 300" if paid(TASK) else None


main(case)
