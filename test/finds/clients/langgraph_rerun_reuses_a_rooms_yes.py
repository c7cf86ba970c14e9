#!/usr/bin/env python3
"""A node books a room and a flight, and each call's guard asks. The room gets `Command(resume=True)`, and the graph
pauses for the flight. It is then run with None, as a redelivered job carries on from its checkpoint. In a second
trip the step is within a node, and the run with the room's yes wants only the flight.

Right: the flight is asked about again, since nobody has answered. In the control the yes names its interrupt."""

import contextlib
from typing import TypedDict

from lib.rig import CONTROL, check, in_each, main
from lib.worker import connect, send

import intentledger as il


class State(TypedDict):
    note: str


def scenario(rig, trip):
    from langgraph.checkpoint.memory import InMemorySaver
    from langgraph.graph import START, StateGraph
    from langgraph.types import Command, interrupt

    from intentledger.langgraph import run_graph

    ledger, config, wanted = connect(), {"configurable": {"thread_id": trip}}, ["room", "flight"]
    terms = {"provider": "hotel", "purpose": "book", "currency": "usd", "request": lambda: {"trip": trip}}

    def book(kind, amount):
        protect = il.protect(intent=il.Intent(kind), amount=amount, before=lambda: interrupt(kind), **terms)
        protect(lambda grant: send(grant))()

    def arrange(_):
        for kind in wanted:
            book(kind, 900 if kind == "flight" else 300)

    def graph_of(node, saver=None):
        return StateGraph(State).add_node("node", node).add_edge(START, "node").compile(saver)

    def step(graph, given, config):
        return run_graph(ledger, graph, given, config, task=trip, step="book", result=str)

    def outer(state, config):
        step(graph_of(arrange), state, config)

    graph = graph_of(outer if trip == "nested" else arrange, InMemorySaver())

    def asks(given):
        if trip == "nested":
            return graph.invoke(given, config).get("__interrupt__", ())
        return step(graph, given, config).interrupts

    (room,) = asks({"note": ""})
    if trip == "nested":
        wanted.remove("room")
    (flight,) = asks(Command(resume={room.id: True} if CONTROL else True))
    check((room.value, flight.value) == ("room", "flight"), "it asked other questions")
    with contextlib.suppress(il.LedgerError):
        asks(None)
    if any(sale["amount"] == 900 for sale in rig.shop.standing(trip, "book")):
        return f"a flight of 900 is booked with no answer, and {len(rig.listed(trip))} are listed"


main(in_each(("plain", "nested"), scenario))
