#!/usr/bin/env python3
"""Under the OpenAI Agents SDK, a person rejects a sub-agent's charge, and a late copy of a yes then pays it.

The control runs the same agent by itself."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, PAYMENT, books, main, need, paid
from runs import OpenAI, is_paused
from trip import pay, set_room


def build():
    payer = OpenAI.agent([[("pay", {})], "That is all."], [pay], approved=[pay], name="payer")
    return (
        payer
        if CONTROL
        else OpenAI.agent([[("payer", {"input": "Pay."})], "That is all."], [payer.as_tool("payer", "Takes payments.")])
    )


def case(task="trip"):
    set_room(task, "book", "Harbour", 300)
    first = OpenAI.deliver(build, task, requires=[PAYMENT])
    need(is_paused(first), f"it did not ask: {first}")
    no = OpenAI.deliver(build, task, first[1], False, requires=[PAYMENT])
    need(not paid(task), "the no itself paid")
    yes = OpenAI.deliver(build, task, first[1], True, requires=[PAYMENT])
    print(f"the no gave {no}; the late yes gave {yes}; books {books(task)}")
    return f"{paid(task)} was charged after the rejection" if paid(task) else None


main(case)
