#!/usr/bin/env python3
"""A plain tool takes dollars and a note, and calls a protected function with cents. It needs an approval.
The model asks again when it is told to, and words its note anew. The amount never changes.

Right: a first or second yes pays. In the control the note is always the same."""

from kit import CONTROL, JOB, PAYMENT, agent, answer, main, outcome, run_graph, thread, tool, worker


def scenario(rig):
    ledger, charge, config = worker.connect(), tool("charge"), thread()

    def pay(dollars: int, note: str) -> dict:
        """Charges the card."""
        return charge(dollars * 100)

    def choose(answers):
        note = "For the room" + ("" if CONTROL else ", again" * len(answers))
        return [("pay", {"dollars": 300, "note": note})] if not answers or "Not done" in answers[-1] else []

    graph = agent([pay], ["pay"], choose)
    for given in JOB, *[answer("approve")] * 6:
        outcome(run_graph, ledger, graph, given, config, task="trip", step="pay", requires=[PAYMENT])
        if rig.shop.paid("trip") == 30000:
            return None
    return "six approvals of the same 300 dollars have paid nothing"


main(scenario)
