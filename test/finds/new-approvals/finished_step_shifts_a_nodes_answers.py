#!/usr/bin/env python3
"""A LangGraph node calls `ledger.run` for three steps in turn: a room, a flight and a car. In one trip each call's guard
interrupts, and the room gets a yes, and then the flight. In another each step invokes a graph, nobody is asked, and the
flight's fails once before the thread is resumed.

Right: the car is asked about, and the flight is booked. In the control each step has a node of its own."""

from kit import CONTROL, State, chain, check, il, in_each, main, outcome, thread, tool, worker


def scenario(rig, trip):
    from langgraph.graph import START, StateGraph
    from langgraph.types import Command, interrupt

    import intentledger.langgraph  # noqa: F401

    ledger, config, outages = worker.connect(), thread(), ["flight"]

    def step(kind):
        guard = {"before": lambda: interrupt(kind)} if trip == "asks" else {}
        book = tool("book", il.Intent(kind), request=lambda: {"trip": trip, "what": kind}, **guard)

        def node(state):
            if trip == "fails" and kind in outages:
                raise ConnectionError(outages.pop())
            book(state["cents"])

        work = node if trip == "asks" else StateGraph(State).add_node(node).add_edge(START, "node").compile().invoke
        return lambda state: ledger.run(trip, kind, lambda _: work(state))

    steps = [step(kind) for kind in ("room", "flight", "car")]
    graph = chain(*steps) if CONTROL else chain(lambda state: [run(state) for run in steps])
    state = outcome(graph.invoke, {"cents": 300}, config)
    for kind in ("room", "flight") if trip == "asks" else ():
        (question,) = state["__interrupt__"]
        check(question.value == kind, "it asked another question")
        state = graph.invoke(Command(resume={question.id: True}), config)
    if trip == "fails":
        graph.invoke(None, config)
    booked = [sale["what"] for sale in rig.shop.standing(trip, "book")]
    if booked != ["room", "flight", "car"][: 2 if trip == "asks" else 3]:
        return f"the graph has ended with {booked} booked, and {len(rig.listed(trip))} listed"


main(in_each(("asks", "fails"), scenario))
