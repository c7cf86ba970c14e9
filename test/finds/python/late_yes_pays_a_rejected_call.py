#!/usr/bin/env python3
"""A person rejects a charge, and a late copy of a yes then pays it, if the tool takes its names from the run's context.

The control names the same slot with a constant."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, PAYMENT, books, il, main, need, paid, protect, sell
from runs import OpenAI, Pydantic, is_paused


def case(framework):
    task = framework.__name__
    intent = (
        il.Intent("payment", "t-17")
        if CONTROL
        else lambda ctx: il.Intent("payment", framework.job_of(ctx)["traveller"])
    )

    @protect(intent=intent, purpose="charge", amount=lambda cents: cents)
    def pay(grant, ctx: framework.Context, cents: int) -> str:
        """Charge the card."""
        return sell(grant, "card")

    def build():
        return framework.agent([[("pay", {"cents": 300})], "That is all."], [pay], approved=[pay])

    options = {"requires": [PAYMENT], framework.context_option: {"traveller": "t-17"}}
    first = framework.deliver(build, task, **options)
    need(is_paused(first), f"it did not ask: {first}")
    no = framework.deliver(build, task, first[1], False, **options)
    need(not paid(task), "the no itself paid")
    yes = framework.deliver(build, task, first[1], True, **options)
    print(f"{task}: the no gave {no}; the late yes gave {yes}; books {books(task)}")
    return f"{task}: {paid(task)} was charged after the rejection" if paid(task) else None


main(lambda: case(OpenAI), lambda: case(Pydantic))
