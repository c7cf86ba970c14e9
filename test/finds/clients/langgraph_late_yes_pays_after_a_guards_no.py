#!/usr/bin/env python3
"""A node's guard asks about a charge of 300, and gets a no. Its worker then hangs before the node ends, so the
checkpointer lacks the answer, as after a kill. A late yes to the same question takes the step over.

Right: the no is final, and nothing is paid. In the control the node ends first."""

import threading
from typing import TypedDict

from lib.rig import CONTROL, check, main
from lib.worker import connect, send

import intentledger as il


class State(TypedDict):
    cents: int


def scenario(rig):
    from langgraph.checkpoint.memory import InMemorySaver
    from langgraph.graph import START, StateGraph
    from langgraph.types import Command, interrupt

    from intentledger.langgraph import run_graph

    ledger, config, refused = connect(), {"configurable": {"thread_id": "1"}}, threading.Event()
    terms = {"intent": il.Intent("payment"), "provider": "bank", "purpose": "charge", "currency": "usd", "amount": 300}

    @il.protect(**terms, request=lambda: {"trip": "trip"}, before=lambda: interrupt("Pay 300?"))
    def pay(grant):
        return send(grant)

    def node(_):
        try:
            pay()
        except il.NotPerformed:
            if not (CONTROL or refused.is_set()):
                refused.set()
                threading.Event().wait()
            refused.set()
            raise

    graph = StateGraph(State).add_node(node).add_edge(START, "node").compile(InMemorySaver())

    def run(given):
        try:
            return run_graph(ledger, graph, given, config, task="trip", step="pay", result=str, takeover=True)
        except il.LedgerError as error:
            print(f"  {error!r}")

    check(run({"cents": 300}).interrupts, "it did not ask")
    (no := threading.Thread(target=run, args=[Command(resume=False)], daemon=True)).start()
    check(refused.wait(20), "the guard got no answer")
    no.join(3)
    run(Command(resume=True))
    if paid := rig.shop.paid("trip"):
        return f"{paid} is paid after a no, and {len(rig.listed('trip'))} are listed"


main(scenario)
