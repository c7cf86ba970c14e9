#!/usr/bin/env python3
"""The charge for a room of 900 is declined, so a step replaces it by one of 300, and is killed before it pays.
Each retry makes the same calls.

Right: a retry finishes, with 300 paid. In the control the first attempt is not killed."""

from lib.rig import CONTROL, main
from lib.shop import ROOM, book, card
from lib.worker import connect, make

import intentledger as il

DEAR, CHEAP, PAY = book("Ritz", 900), book("Inn", 300, if_differs="replace"), card("charge", "total", needs=[ROOM])


def work(attempt):
    make(attempt, "trip", DEAR)
    try:
        make(attempt, "trip", PAY)
    except il.NotPerformed:
        make(attempt, "trip", CHEAP)
        make(attempt, "trip", PAY)


def scenario(rig):
    rig.shop.declines = lambda call: call["purpose"] == "charge" and call["amount"] > 500
    ledger, errors = connect(), []
    if not CONTROL:
        first = rig.worker("python")
        first.answer(first.start("trip", "book", DEAR, PAY | {"caught": True}, CHEAP, {"dies": True}, lease=1))
    for _ in range(4):
        try:
            ledger.run("trip", "book", work)
        except il.Refused as refusal:
            errors.append(type(refusal).__name__)
    if len(errors) == 4 or rig.shop.paid("trip") != 300:
        return f"{rig.shop.paid('trip')} is paid, and the retries end with {errors}"


main(scenario)
