#!/usr/bin/env python3
"""A graph asks a person, books a room and pays. After the yes it books, and fails once before it pays.
It is resumed from its checkpoint. Nobody else touches the trip.

Right: it pays. The control has no failure."""

from kit import CONTROL, ROOM, chain, main, outcome, run_graph, thread, tool, worker
from langgraph.types import Command, interrupt


def scenario(rig):
    ledger, book, charge, config = worker.connect(), tool("book"), tool("charge", needs=[ROOM]), thread()
    faults = [] if CONTROL else [ConnectionError()]

    def pay(_):
        if faults:
            raise faults.pop()
        charge(300)

    graph = chain(lambda _: interrupt("Book and pay 300?"), lambda _: book(300), pay)
    for given in {"cents": 300}, Command(resume=True), None, None, Command(resume=True):
        outcome(run_graph, ledger, graph, given, config, task="trip", step="trip", requires=[])
    if (paid := rig.shop.paid("trip")) != 300:
        return f"the room is booked, {paid} is paid, and {len(rig.listed('trip'))} claims are listed"


main(scenario)
