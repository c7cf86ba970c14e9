#!/usr/bin/env python3
"""A step has a tool for each of two suppliers of one room. The first has no quote, so its `amount` raises.
The step catches that, and books with the second.

Right: the step finishes. In the control the first supplier has a quote, and declines."""

from kit import CONTROL, il, main, outcome, tool, worker


def scenario(rig):
    ledger, quotes = worker.connect(), {"agency": 320} | ({"direct": 300} if CONTROL else {})
    direct = tool("book", called="book_direct", amount=lambda: quotes["direct"])
    agency = tool("book", called="book_by_agency", amount=lambda: quotes["agency"])

    def work(_):
        try:
            return direct()
        except (KeyError, il.Invalid, il.NotPerformed):
            return agency()

    rig.shop.declines = lambda call: call["amount"] == 300
    if all(isinstance(outcome(ledger.run, "trip", "room", work), Exception) for _ in range(4)):
        return f"{len(rig.shop.standing('trip', 'book'))} room stands, and four tries of its step have failed"


main(scenario)
