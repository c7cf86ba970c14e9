#!/usr/bin/env python3
"""Two agents of one graph ask to insure and to charge for a room of 300, which then becomes one of 900.
The first yes is Stale, as it should be. The second yes charges 900.

The control answers only the charge."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, PAYMENT, ROOM, books, il, main, need, paid, protect, sell
from graphs import ASK, Model, deliver, is_paused
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command
from trip import pay, set_room


@protect(intent=il.Intent("insurance"), purpose="book", needs=[ROOM], amount=30)
def insure(grant) -> str:
    """Insure the stay."""
    return sell(grant, "insurance")


def build(saver):
    builder = StateGraph(MessagesState)
    for tool in insure, pay:
        name = tool.__name__
        agent = create_agent(
            Model(turns=[[(name, {})], "That is all."]), [tool], middleware=[HumanInTheLoopMiddleware({name: True})]
        )
        builder.add_node(name, agent).add_edge(START, name)
    return builder.compile(checkpointer=saver)


def case(task="trip"):
    set_room(task, "book", "Harbour", 300)
    first = deliver(build, task, ASK, requires=[PAYMENT])
    need(is_paused(first) and len(first[1]) == 2, f"they did not both ask: {first}")
    ids = {question["action_requests"][0]["name"]: id for id, question in first[1].items()}
    set_room(task, "change", "Palace", 900)
    for name in ("pay",) if CONTROL else ("insure", "pay"):
        got = deliver(
            build, task, Command(resume={ids[name]: {"decisions": [{"type": "approve"}]}}), requires=[PAYMENT]
        )
        print(f"the yes to {name} gave {'a pause' if is_paused(got) else got}; books {books(task)}")
    return f"{paid(task)} was charged on an approval of 300" if paid(task) else None


main(case)
