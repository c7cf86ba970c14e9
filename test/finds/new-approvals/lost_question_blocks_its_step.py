#!/usr/bin/env python3
"""An agent asks to book a flight, and its worker loses the conversation before anybody sees the question.
The retry takes the train, which needs no approval.

Right: the step finishes. In the control the first run is left out."""

from kit import CONTROL, JOB, agent, il, main, outcome, run_graph, thread, tool, worker


def scenario(rig):
    ledger = worker.connect()
    tools = [tool("book", il.Intent(kind), called=kind) for kind in ("flight", "train")]

    def run(choice):
        graph = agent(tools, ["flight"], lambda answers: [] if answers else [(choice, {"cents": 200})])
        return outcome(run_graph, ledger, graph, JOB, thread(), task="trip", step="travel", requires=[])

    if not CONTROL:
        run("flight")
    if all(isinstance(run("train"), Exception) for _ in range(4)):
        return f"the train is booked, four runs have failed, and {len(rig.listed('trip'))} claims are listed"


main(scenario)
