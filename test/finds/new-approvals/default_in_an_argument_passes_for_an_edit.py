#!/usr/bin/env python3
"""A tool's argument is a model with a field that defaults to the present time. A person approves its charge of 300.
The quote has risen to 900 when the yes arrives. Nobody has edited anything.

Right: nothing is paid. In the control the field's default is fixed."""

from datetime import datetime

from kit import (
    CONTROL,
    JOB,
    agent,
    answer,
    il,
    in_each,
    main,
    outcome,
    run_graph,
    protect,
    pydantic_agent,
    thread,
    worker,
)
from pydantic import BaseModel, Field


class Order(BaseModel):
    item: str
    placed: datetime = Field(default_factory=lambda: datetime(2030, 1, 1) if CONTROL else datetime.now())


def approve(rig, framework):
    ledger, quote, before = worker.connect(), 300, rig.shop.paid("trip")

    @protect("charge", amount=lambda: quote)
    def pay(grant: il.Grant, order: Order) -> dict:
        """Pays for an order."""
        return worker.send(grant)

    parts = [pay], ["pay"], lambda answers: [] if answers else [("pay", {"order": {"item": "room"}})]
    if framework == "pydantic":
        run = pydantic_agent(*parts, task=framework)
        paused = run()
        quote = 900
        run(paused, True)
    else:
        graph, config = agent(*parts), thread()
        outcome(run_graph, ledger, graph, JOB, config, task=framework, step="pay", requires=[])
        quote = 900
        outcome(run_graph, ledger, graph, answer("approve"), config, task=framework, step="pay", requires=[])
    if paid := rig.shop.paid("trip") - before:
        return f"a yes to 300 has paid {paid}"


scenario = in_each(["langgraph", "pydantic"], approve)


main(scenario)
