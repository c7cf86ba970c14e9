#!/usr/bin/env python3
"""A guard says no to a capture or a refund, and the step catches that. Any other success in the payment's slot then lets the step finish.

In the control the provider says no instead."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from contextlib import suppress

from desk import CONTROL, PAYMENT, ROOM, Failed, books, il, listed, main, need, protect, sell
from trip import book, hold, pay, run


def within_limit(cents):
    return CONTROL or cents <= 100


def send(grant):
    if grant.amount > 100:
        raise il.Declined("it is over the limit")
    return sell(grant, "card")


@protect(
    intent=PAYMENT, purpose="capture", needs=[ROOM], amount=lambda cents: cents, releases_rest=True, before=within_limit
)
def capture(grant, cents):
    return send(grant)


@protect(intent=PAYMENT, purpose="refund", key=lambda case: case, amount=lambda cents: cents, before=within_limit)
def refund(grant, case, cents):
    return send(grant)


def uncaptured(_):
    hold(500)
    book("Harbour", 300)
    with suppress(il.NotPerformed):
        capture(300)
    hold(500)  # A repeat, which sends nothing.
    return "Sorry."


def unrefunded(_):
    for case, cents in ("return-1", 200), ("return-2", 20):
        with suppress(il.NotPerformed):
            refund(case, cents)
    return "Sorry."


def case(work):
    task = work.__name__
    if work is unrefunded:
        run(task, "book", lambda _: [book("Harbour", 300), pay()])
    got = run(task, "job", work)
    print(f"{task}: the step gave {got!r}; books {books(task)}; listed {listed(task)}")
    need(not isinstance(got, Failed) or got.kind == "Unmet", f"the step gave {got}")
    return None if isinstance(got, Failed) else f"{task}: the step finished over a call that failed"


main(lambda: case(uncaptured), lambda: case(unrefunded))
