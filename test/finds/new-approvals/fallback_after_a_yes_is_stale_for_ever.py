#!/usr/bin/env python3
"""A room over 500 needs a yes, which its guard asks for. The Savoy at 900 is approved, and is full.
The step falls back on the Inn at 300. When it is stale, it asks again, as the manual says.

Right: the Inn is booked. The control asks just before the call, and not in its guard."""

from kit import CONTROL, il, main, outcome, tool, worker


def scenario(rig):
    ledger, approval, questions = worker.connect(), None, 0

    def ask(cents):
        if cents > 500 and approval is None:
            il.Attempt.current().pause("room")

    def work(_):
        if CONTROL:
            ask(900)
        try:
            return book(900)
        except il.NotPerformed:
            return book(300)

    book = tool("book", before=ask)
    rig.shop.declines = lambda call: call["amount"] == 900
    for _ in range(10):
        end = outcome(ledger.run, "trip", "room", work, approval=approval)
        if not isinstance(end, Exception):
            return None
        approval = end.approval if isinstance(end, il.Paused) else None
        questions += approval is not None
    return f"after {questions} approvals the trip has {len(rig.shop.standing('trip', 'book'))} rooms"


main(scenario)
