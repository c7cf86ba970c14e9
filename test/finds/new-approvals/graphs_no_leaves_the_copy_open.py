#!/usr/bin/env python3
"""A LangChain agent's job is delivered twice, and asks about the same charge on two threads.
The person says no to the second. A late yes to the first then arrives.

Right: nothing is paid. The control does the same in Pydantic AI."""

from kit import CONTROL, JOB, agent, answer, main, outcome, pydantic_agent, thread, tool, worker

from intentledger.langgraph import run_graph


def scenario(rig):
    ledger = worker.connect()
    parts = [tool("charge")], ["charge"], lambda answers: [] if answers else [("charge", {"cents": 300})]
    if CONTROL:
        run = pydantic_agent(*parts)
        first, second = run(), run()
        run(second, False)
        run(first, True)
    else:
        graph, first, second = agent(*parts), thread(), thread()
        for given, config in (JOB, first), (JOB, second), (answer("reject"), second), (answer("approve"), first):
            outcome(run_graph, ledger, graph, given, config, task="trip", step="pay")
    if paid := rig.shop.paid("trip"):
        return f"{paid} is paid after a no"


main(scenario)
