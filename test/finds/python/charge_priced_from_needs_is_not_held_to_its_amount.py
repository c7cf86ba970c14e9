#!/usr/bin/env python3
"""A charge is the total of its needs plus a fee. It is paused at 310, the fee changes, and the yes charges 900.

The control writes the same sum without asking for `needs`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, PAYMENT, ROOM, books, il, main, need, paid, protect, sell
from runs import OpenAI, Pydantic, is_paused
from trip import set_room

FEES = {}
AMOUNT = (lambda: 300 + FEES["card"]) if CONTROL else (lambda needs: il.total(needs) + FEES["card"])


@protect(intent=PAYMENT, purpose="charge", needs=[ROOM], amount=AMOUNT)
def pay(grant) -> str:
    """Charge the card."""
    return sell(grant, "card")


def case(framework):
    task = framework.__name__

    def job(*saved):
        return framework.deliver(
            lambda: framework.agent([[("pay", {})], "That is all."], [pay], approved=[pay]),
            task,
            *saved,
            requires=[PAYMENT],
        )

    set_room(task, "book", "Harbour", 300)
    FEES["card"] = 10
    need(is_paused(first := job()), f"it did not ask: {first}")
    FEES["card"] = 600
    print(f"{task}: the yes gave {job(first[1])}; books {books(task)}")
    return f"{task}: {paid(task)} was charged on an approval of 310" if paid(task) else None


main(lambda: case(OpenAI), lambda: case(Pydantic))
