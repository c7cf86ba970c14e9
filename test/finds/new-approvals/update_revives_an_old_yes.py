#!/usr/bin/env python3
"""A node books a room and a flight, and each call's guard asks. The room gets `Command(resume=True)`, and the graph
pauses for the flight. A `Command(update=...)` with no answer leaves it paused. It is then run with None.

Right: the flight is asked about again, since nobody has answered. In the control both runs have None."""

from kit import CONTROL, chain, check, il, main, thread, tool, worker


def scenario(rig):
    from langgraph.types import Command, interrupt

    from intentledger.langgraph import run_graph

    room = tool("book", il.Intent("room"), before=lambda: interrupt("room"))
    flight = tool("book", il.Intent("flight"), before=lambda: interrupt("flight"))
    ledger, config, graph = worker.connect(), thread(), chain(lambda _: (room(300), flight(900)))

    def asks(given):
        return [q.value for q in run_graph(ledger, graph, given, config, task="trip", step="book").interrupts]

    asked = [
        asks(given) for given in ({"cents": 0}, Command(resume=True), None if CONTROL else Command(update={"cents": 1}))
    ]
    check(asked == [["room"], ["flight"], ["flight"]], f"it asked {asked}")
    asks(None)
    if any(sale["amount"] == 900 for sale in rig.shop.standing("trip", "book")):
        return f"a flight of 900 is booked with no answer, and {len(rig.listed('trip'))} are listed"


main(scenario)
