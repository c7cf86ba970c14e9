#!/usr/bin/env python3
"""A task books a room without `exclusive`. A later call with `exclusive`, as after a deployment, is handed that booking.
Another task then asks for the same room with `exclusive`.

Right: only one of the two exclusive calls succeeds. In the control the first booking is exclusive too."""

from lib.rig import CONTROL, main
from lib.worker import connect, send

import intentledger as il


def scenario(rig):
    ledger, room = connect(), il.Intent("lodging", "ann", (1, 3))

    def book(task, step, exclusive):
        terms = {"provider": "hotel", "request": {"trip": task}, "purpose": "book", "exclusive": exclusive}
        try:
            return ledger.run(task, step, lambda attempt: attempt.perform(room, send, amount=300, **terms).receipt)
        except il.Refused as refusal:
            print(f"  {refusal!r}")

    book("porto", "book", CONTROL)
    if book("porto", "again", True) and book("paris", "book", True):
        return "the exclusive calls of two tasks have both succeeded"


main(scenario)
