#!/usr/bin/env python3
"""A node books a room and a flight, and each call's guard asks. The room gets `Command(resume=True)`, and the node then
fails. It is resumed with a `Command(update=...)` that has no answer, and asks about the flight. It is then run with None.

Right: the flight is asked about again, since nobody has answered. In the control both runs have None."""

from kit import CONTROL, chain, check, il, main, outcome, thread, tool, worker


def scenario(rig):
    from langgraph.types import Command, interrupt

    from intentledger.langgraph import run_graph

    room = tool("book", il.Intent("room"), before=lambda: interrupt("room"))
    flight = tool("book", il.Intent("flight"), before=lambda: interrupt("flight"))
    outages = ["no fares"]

    def arrange(_):
        room(300)
        if outages:
            raise ConnectionError(outages.pop())
        flight(900)

    ledger, config, graph = worker.connect(), thread(), chain(arrange)

    def run(given):
        return outcome(run_graph, ledger, graph, given, config, task="trip", step="book")

    run({"cents": 0})
    run(Command(resume=True))
    check(run(None if CONTROL else Command(update={"cents": 1})).interrupts[0].value == "flight", "it did not ask")
    run(None)
    if any(sale["amount"] == 900 for sale in rig.shop.standing("trip", "book")):
        return f"a flight of 900 is booked with no answer, and {len(rig.listed('trip'))} are listed"


main(scenario)
