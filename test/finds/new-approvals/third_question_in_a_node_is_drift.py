#!/usr/bin/env python3
"""A node calls `run_graph` on a graph whose three nodes book a room, a flight and a car. Each call's guard asks, and gets
a yes that names its interrupt. The outer graph runs with `durability="exit"`.

Right: the step finishes. The control has the default durability."""

from kit import CONTROL, State, chain, il, main, outcome, thread, tool, worker


def scenario(rig):
    from langgraph.graph import START, StateGraph
    from langgraph.types import Command, interrupt

    from intentledger.langgraph import run_graph

    def node_for(kind):
        book = tool("book", il.Intent(kind), before=lambda: interrupt(kind))

        def node(state):
            book(state["cents"])

        return kind, node

    nodes = [node_for(kind) for kind in ("room", "flight", "car")]
    inner = StateGraph(State).add_sequence(nodes).add_edge(START, "room").compile()
    ledger, config = worker.connect(), thread()
    graph = chain(lambda state: run_graph(ledger, inner, state, task="trip", step="book", result=str))
    given = {"cents": 300}
    for _ in range(8):
        end = outcome(graph.invoke, given, config, durability=None if CONTROL else "exit")
        if isinstance(end, dict) and "__interrupt__" not in end:
            return None
        given = Command(resume={end["__interrupt__"][0].id: True}) if isinstance(end, dict) else given
    return f"with {len(rig.shop.standing('trip', 'book'))} bookings, the eighth run gives {end!r:.100}"


main(scenario)
