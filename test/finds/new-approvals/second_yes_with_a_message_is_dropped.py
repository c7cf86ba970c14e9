#!/usr/bin/env python3
"""A node books a room and pays, and each call's guard interrupts. The host adds each "yes" to the conversation, with
`Command(resume=True, update=...)`.

Right: the room is paid after two questions. In the control each of those messages has other words."""

from kit import CONTROL, ROOM, main, thread, tool, worker
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt

from intentledger.langgraph import run_graph


def scenario(rig):
    ledger, config = worker.connect(), thread()
    book = tool("book", before=lambda: interrupt("Book it?"))
    charge = tool("charge", needs=[ROOM], before=lambda: interrupt("Pay for it?"))

    def work(_):
        book(300)
        charge(300)

    graph = StateGraph(MessagesState).add_node(work).add_edge(START, "work").compile(InMemorySaver())
    given, asked = {"messages": [("user", "A room, please.")]}, []
    for n in range(7):
        run = run_graph(ledger, graph, given, config, task="trip", step="graph", result=lambda _: "done")
        if not run.interrupts:
            break
        asked.append(run.interrupts[0].value)
        given = Command(resume=True, update={"messages": [("user", f"yes {n}" if CONTROL else "yes")]})
    if rig.shop.paid("trip") != 300:
        return f"the room stands unpaid, {len(rig.listed('trip'))} claims are listed, and it has asked {asked}"


main(scenario)
