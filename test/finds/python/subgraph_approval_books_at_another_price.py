#!/usr/bin/env python3
"""An agent that is a node of a graph asks to book at 300. The price rises to 900 before the yes, and it books at 900.

The control runs the same agent with no graph around it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, ROOM, books, main, need, protect, sell
from graphs import ASK, Model, deliver, is_paused
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command

PRICES = {"Harbour": 300}


@protect(intent=ROOM, purpose="book", amount=lambda hotel: PRICES[hotel])
def book(grant, hotel: str) -> str:
    """Book the hotel."""
    return sell(grant, hotel)


def build(saver):
    model, asks = (
        Model(turns=[[("book", {"hotel": "Harbour"})], "That is all."]),
        HumanInTheLoopMiddleware({"book": True}),
    )
    if CONTROL:
        return create_agent(model, [book], middleware=[asks], checkpointer=saver)
    desk = StateGraph(MessagesState).add_node("booker", create_agent(model, [book], middleware=[asks]))
    return desk.add_edge(START, "booker").compile(checkpointer=saver)


def case():
    first = deliver(build, "trip", ASK, requires=[ROOM])
    need(is_paused(first) and not books("trip"), f"it did not ask: {first}")
    PRICES["Harbour"] = 900
    yes = Command(resume={key: {"decisions": [{"type": "approve"}]} for key in first[1]})
    print("the yes gave", deliver(build, "trip", yes, requires=[ROOM]), "; books", books("trip"))
    return f"a booking that was paused at 300 went as {books('trip')}" if books("trip") else None


main(case)
