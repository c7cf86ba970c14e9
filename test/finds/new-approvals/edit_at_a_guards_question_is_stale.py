#!/usr/bin/env python3
"""A graph's node charges the amount in its state, and the charge's guard interrupts.
The person lowers 300 to 250 with the yes, by LangGraph's `Command(resume=..., update=...)`.

Right: 250 is paid, at once or after a new question. In the control the node interrupts just before the call."""

from kit import CONTROL, chain, main, outcome, thread, tool, worker
from langgraph.types import Command, interrupt

from intentledger.langgraph import run_graph


def scenario(rig):
    ledger, config = worker.connect(), thread()
    charge = tool("charge", before=lambda: CONTROL or interrupt("Pay?"))
    graph = chain(lambda state: (CONTROL and interrupt("Pay?"), charge(state["cents"])))
    for given in {"cents": 300}, Command(resume=True, update={"cents": 250}), None, Command(resume=True):
        outcome(run_graph, ledger, graph, given, config, task="trip", step="pay")
    if (paid := rig.shop.paid("trip")) != 250:
        return f"the person approved 250, and {paid} is paid"


main(scenario)
