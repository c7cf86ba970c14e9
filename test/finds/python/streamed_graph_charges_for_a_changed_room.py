#!/usr/bin/env python3
"""A graph is streamed as docs/frameworks.md says, and asks to charge for a room of 300.
The room becomes one of 900, and the yes charges 900.

The control uses run_graph."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, PAYMENT, Failed, books, il, listed, main, need, paid, worker
from graphs import ASK, Model, deliver, is_paused, saver
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware
from langgraph.types import Command
from trip import pay, set_room

TASK = "trip"


def build(saver):
    model = Model(turns=[[("pay", {})], "That is all."])
    return create_agent(model, [pay], middleware=[HumanInTheLoopMiddleware({"pay": True})], checkpointer=saver)


def stream(given):
    with il.Ledger().begin(TASK, "trip", requires=[PAYMENT]) as attempt:
        updates = list(build(saver(TASK)).stream(given, {"configurable": {"thread_id": TASK}}))
        asked = {question.id: question.value for update in updates for question in update.get("__interrupt__", ())}
        return ("paused", asked) if asked else ("done", attempt.finish("streamed"))


def job(given):
    return deliver(build, TASK, given, requires=[PAYMENT]) if CONTROL else worker(stream, given)


def case():
    set_room(TASK, "book", "Harbour", 300)
    first = job(ASK)
    if isinstance(first, Failed) and first.kind == "Invalid" and not CONTROL and not paid(TASK):
        return None  # A streamed graph may be forbidden to ask.
    need(is_paused(first), f"it did not ask: {first}")
    set_room(TASK, "change", "Palace", 900)
    got = job(Command(resume={key: {"decisions": [{"type": "approve"}]} for key in first[1]}))
    print(f"the yes gave {got}; books {books(TASK)}; listed {listed(TASK)}")
    return f"{paid(TASK)} was charged on an approval of 300" if paid(TASK) else None


main(case)
