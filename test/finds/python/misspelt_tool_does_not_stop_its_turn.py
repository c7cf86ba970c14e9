#!/usr/bin/env python3
"""Under the OpenAI Agents SDK, a model asks to change the room and to pay, and misspells the first tool. The charge goes, and the step finishes.

The control spells the name right, and spoils an argument."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, PAYMENT, books, listed, main, need, paid
from runs import OpenAI, agents
from trip import book, pay, set_room

CHANGE = (
    ("book", {"hotel": "Station", "price": "cheap"}) if CONTROL else ("book_hotel", {"hotel": "Station", "price": 450})
)


def case(task="trip"):
    set_room(task, "book", "Palace", 900)
    config = agents.RunConfig(tool_not_found_behavior="return_error_to_model")
    got = OpenAI.deliver(
        lambda: OpenAI.agent([[CHANGE, ("pay", {})], "That is all."], [book, pay]),
        task,
        requires=[PAYMENT],
        run_config=config,
    )
    print(f"the run gave {got}; books {books(task)}; listed {listed(task)}")
    need(paid(task) or getattr(got, "kind", "") in ("Unmet", "Invalid"), f"the run gave {got}")
    return f"{paid(task)} was charged beside a malformed call of its turn" if paid(task) else None


main(case)
