#!/usr/bin/env python3
"""A node calls `run_graph` for three steps in turn: a room, a flight and a car. Each call's guard asks. The room and
the flight get a yes that names its interrupt. In a second trip there is no car, and only the flight's guard asks.

Right: the flight is booked, and the car is asked about. In the control each step has a node of its own."""

from kit import CONTROL, State, chain, check, il, in_each, main, thread, tool, worker

TRIPS = {"three": (["room", "flight", "car"], ["room", "flight", "car"]), "two": (["room", "flight"], ["flight"])}


def scenario(rig, trip):
    from langgraph.graph import START, StateGraph
    from langgraph.types import Command, interrupt

    from intentledger.langgraph import run_graph

    ledger, config, (kinds, asked) = worker.connect(), thread(), TRIPS[trip]

    def step(kind):
        guard = {"before": lambda: interrupt(kind)} if kind in asked else {}
        book = tool("book", il.Intent(kind), request=lambda: {"trip": trip, "what": kind}, **guard)

        def node(state):
            book(state["cents"])

        graph = StateGraph(State).add_node(node).add_edge(START, "node").compile()
        return lambda state: run_graph(ledger, graph, state, task=trip, step=kind, result=str)

    steps = [step(kind) for kind in kinds]
    graph = chain(*steps) if CONTROL else chain(lambda state: [run(state) for run in steps])
    state = graph.invoke({"cents": 300}, config)
    for kind in asked[:2]:
        (question,) = state["__interrupt__"]
        check(question.value == kind, "it asked another question")
        state = graph.invoke(Command(resume={question.id: True}), config)
    booked = [sale["what"] for sale in rig.shop.standing(trip, "book")]
    if booked != ["room", "flight"]:
        left = len(state.get("__interrupt__", ()))
        return f"after a yes to {asked[:2]}, {booked} are booked, {left} asked about and {len(rig.listed(trip))} listed"


main(in_each(TRIPS, scenario))
