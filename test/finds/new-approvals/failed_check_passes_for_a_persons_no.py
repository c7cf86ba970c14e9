#!/usr/bin/env python3
"""A node's guard asks a person, and then checks the card's balance. The person says yes, and the balance is too low.
The card is topped up, and the thread is resumed.

Right: the charge is paid, or the guard asks again. In the control the balance is enough from the start."""

from kit import CONTROL, chain, check, main, outcome, thread, tool, worker
from langgraph.types import Command, interrupt

from intentledger.langgraph import run_graph


def scenario(rig):
    ledger, config, card = worker.connect(), thread(), {"balance": 500 if CONTROL else 100}
    charge = tool("charge", before=lambda cents: interrupt("Pay?") and cents <= card["balance"])
    graph = chain(lambda state: charge(state["cents"]))

    def run(given):
        return outcome(run_graph, ledger, graph, given, config, task="trip", step="graph", result=lambda _: "done")

    check(run({"cents": 300}).interrupts, "it did not pause")
    for given in Command(resume=True), None, Command(resume=True), Command(resume=True):
        last = run(given)
        card["balance"] = 500
    if rig.shop.paid("trip") != 300:
        return f"nobody said no, and each resume is {last!r:.160}"


main(scenario)
