#!/usr/bin/env python3
"""A guard asks about two nights at 300. The run that has the yes chooses again, and asks for six nights at 900.

Right: that is stale. In the control only the price changes."""

from kit import CONTROL, check, il, main, outcome, tool, worker


def scenario(rig):
    ledger = worker.connect()

    def run(check_out, cents, approval=None):
        def ask():
            if approval is None:
                il.Attempt.current().pause("room")

        book = tool("book", il.Intent("lodging", "ann", (1, check_out)), before=ask)
        return outcome(ledger.run, "trip", "room", lambda _: book(cents), approval=approval)

    check(isinstance(paused := run(3, 300), il.Paused), "it did not pause")
    run(3 if CONTROL else 7, 900, paused.approval)
    if rooms := rig.shop.standing("trip", "book"):
        return f"a yes to 300 has booked {rooms[0]['amount']}"


main(scenario)
