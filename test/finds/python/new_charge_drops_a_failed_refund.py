#!/usr/bin/env python3
"""A model's refund of 80 fails. It then changes the room and pays. The step finishes with 450 paid, and the refund is neither made nor listed.

The control pays first, and then has the refund fail."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, PAYMENT, books, il, listed, main, need, paid, protect
from runs import Pydantic, is_done
from trip import book, pay, run


@protect(intent=PAYMENT, purpose="refund", key=lambda case: case, amount=lambda cents: cents)
def refund(grant, case: str, cents: int) -> str:
    """Give money back."""
    raise il.Declined("the bank takes no refunds just now")


def case(task="trip"):
    run(task, "book", lambda _: [book("Harbour", 300), pay()])
    need(paid(task) == 300, "the first room was not paid")
    turns = [
        [("refund", {"case": "complaint-7", "cents": 80})],
        [("book", {"hotel": "Station", "price": 450}), ("pay", {})],
    ]
    turns = [*(reversed(turns) if CONTROL else turns), "You have moved. Sorry, the refund failed."]
    got = Pydantic.deliver(lambda: Pydantic.agent(turns, [book, pay, refund]), task, requires=[PAYMENT])
    print(f"the run gave {got}; books {books(task)}; listed {listed(task)}")
    need(is_done(got) or got.kind == "Unmet", f"the run gave {got}")
    return (
        f"the step finished with {paid(task)} paid, and its refund is lost"
        if is_done(got) and paid(task) == 450 and not listed(task)
        else None
    )


main(case)
