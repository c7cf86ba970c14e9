#!/usr/bin/env python3
"""A node of a plain graph runs a subgraph as a step, with `run_graph`. That books a room and pays, and each call's guard
interrupts. The person says yes to every question.

Right: the room is paid after two. In the control `run_graph` runs the outer graph."""

from kit import CONTROL, ROOM, State, chain, main, thread, tool, worker
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt

from intentledger.langgraph import run_graph

STEP = {"task": "trip", "step": "graph", "result": lambda _: "done"}


def scenario(rig):
    ledger, config = worker.connect(), thread()
    book = tool("book", before=lambda: interrupt("Book it?"))
    charge = tool("charge", needs=[ROOM], before=lambda: interrupt("Pay for it?"))

    def work(state):
        book(state["cents"])
        charge(state["cents"])

    inner = StateGraph(State).add_node(work).add_edge(START, "work").compile()
    outer = chain(inner.invoke if CONTROL else lambda state: run_graph(ledger, inner, state, **STEP))
    given, asked = {"cents": 300}, []
    for _ in range(7):
        if CONTROL:
            questions = run_graph(ledger, outer, given, config, **STEP).interrupts
        else:
            questions = outer.invoke(given, config).get("__interrupt__")
        if not questions:
            break
        given, asked = Command(resume=True), [*asked, questions[0].value]
    if rig.shop.paid("trip") != 300:
        return f"the room stands unpaid, {len(rig.listed('trip'))} claims are listed, and it has asked {asked}"


main(scenario)
