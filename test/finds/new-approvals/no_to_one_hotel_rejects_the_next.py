#!/usr/bin/env python3
"""A node offers hotels in turn, and each booking interrupts in its guard. The person says no to the Inn at 300, and yes
to the Harbour at 300.

Right: the Harbour is booked. In the control it costs 310."""

from kit import CONTROL, chain, check, il, main, outcome, protect, thread, worker
from langgraph.types import Command, interrupt

from intentledger.langgraph import run_graph


def scenario(rig):
    ledger, config = worker.connect(), thread()

    @protect(
        "book",
        amount=lambda cents: cents,
        request=lambda hotel: {"trip": "trip", "hotel": hotel},
        before=lambda hotel: interrupt(f"Book the {hotel}?"),
    )
    def book(grant: il.Grant, hotel: str, cents: int) -> dict:
        return worker.send(grant)

    def offer(_):
        try:
            book("Inn", 300)
        except (il.Declined, il.NotPerformed):
            book("Harbour", 310 if CONTROL else 300)

    graph = chain(offer)

    def run(given):
        return outcome(run_graph, ledger, graph, given, config, task="trip", step="graph", result=lambda _: "done")

    check(run({"cents": 0}).interrupts, "it did not ask about the Inn")
    check(run(Command(resume={graph.get_state(config).interrupts[0].id: False})).interrupts, "nor about the Harbour")
    for given in Command(resume=True), None, Command(resume=True):
        last = run(given)
    if [room["hotel"] for room in rig.shop.standing("trip", "book")] != ["Harbour"]:
        return f"the yes to the Harbour books nothing, and each resume is {last!r:.160}"


main(scenario)
