#!/usr/bin/env python3
"""A node's guard asks about a room. The run with that yes wants only a flight, so it asks about the flight. Each
`Command(resume=True)` has the same update, as from a form that always adds one message.

Right: the flight's own yes books it. In the control each update differs."""

import operator
from typing import Annotated, TypedDict

from lib.rig import CONTROL, main
from lib.worker import connect, send

import intentledger as il


class State(TypedDict):
    notes: Annotated[list, operator.add]


def scenario(rig):
    from langgraph.checkpoint.memory import InMemorySaver
    from langgraph.graph import START, StateGraph
    from langgraph.types import Command, interrupt

    from intentledger.langgraph import run_graph

    ledger, config = connect(), {"configurable": {"thread_id": "1"}}
    terms = {"provider": "hotel", "purpose": "book", "amount": 300, "request": lambda: {"trip": "trip"}}

    def arrange(state):
        kind = "flight" if state["notes"] else "room"
        il.protect(intent=il.Intent(kind), before=lambda: interrupt(kind), **terms)(lambda grant: send(grant))()

    graph = StateGraph(State).add_node(arrange).add_edge(START, "arrange").compile(InMemorySaver())
    step = {"task": "trip", "step": "book", "result": str, "allow_undone": True}
    yeses = [Command(resume=True, update={"notes": [n if CONTROL else "approved"]}) for n in range(6)]
    for given in {"notes": []}, *yeses:
        print(" ", asked := [question.value for question in run_graph(ledger, graph, given, config, **step).interrupts])
        if not asked:
            return None
    return "the flight is still asked about after five yeses of its own"


main(scenario)
