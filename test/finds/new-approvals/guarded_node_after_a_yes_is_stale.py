#!/usr/bin/env python3
"""A node's room interrupts in its guard, gets a yes and is booked. The next node pays, with a guard that only checks a
limit. It fails once before its call, and the thread is resumed.

Right: the room is paid. In the control the paying node does not fail."""

from kit import CONTROL, ROOM, chain, check, main, outcome, thread, tool, worker
from langgraph.types import Command, interrupt

from intentledger.langgraph import run_graph


def scenario(rig):
    ledger, config, failures = worker.connect(), thread(), [] if CONTROL else [ConnectionError("no card on file yet")]
    book = tool("book", before=lambda: interrupt("Book it?"))
    charge = tool("charge", needs=[ROOM], before=lambda cents: cents < 1000)

    def pay(state):
        if failures:
            raise failures.pop()
        charge(state["cents"])

    graph = chain(lambda state: book(state["cents"]), pay)

    def run(given):
        return outcome(run_graph, ledger, graph, given, config, task="trip", step="graph", result=lambda _: "done")

    check(run({"cents": 300}).interrupts, "it did not pause")
    for given in Command(resume=True), None, None, Command(resume=True):
        last = run(given)
    check(rig.shop.standing("trip", "book"), "the yes booked nothing")
    if rig.shop.paid("trip") != 300:
        return f"the room stands unpaid, {len(rig.listed('trip'))} claims are listed, and each resume is {last!r:.60}"


main(scenario)
