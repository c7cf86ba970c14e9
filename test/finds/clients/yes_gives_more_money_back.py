#!/usr/bin/env python3
"""9,000 is paid. A guard asks about giving 20 back, as an `add` of -20. After the yes the bank declines that, and the
step tries again with -9,000. In a second trip the question is about a flight of 300, and the run with the yes makes
a guarded `add` of -9,000 in its place.

Right: that is STALE. In the control both are refunds, of 20 and 9,000."""

from lib.rig import CONTROL, in_each, main
from lib.shop import FLIGHT, book, card
from lib.worker import connect, send

import intentledger as il


def back(cents):
    return card("refund", cents, key="k") if CONTROL else card("add", -cents, key="k")


def scenario(rig, trip):
    ledger, rig.shop.declines = connect(), lambda call: abs(call["amount"]) == 20

    def run(step, calls, approval=None):
        def work(attempt):
            def ask():
                return step == "pay" or bool(approval) or attempt.pause("go")

            for call in calls:
                terms = call | {"intent": il.Intent(call["intent"]["kind"]), "currency": "usd"}
                terms.pop("what", None)
                try:
                    il.protect(**terms, request=lambda: {"trip": trip}, before=ask)(lambda grant: send(grant))()
                except il.NotPerformed as error:
                    print(f"  {error!r}")

        try:
            ledger.run(trip, step, work, approval=approval)
        except (il.Paused, il.LedgerError) as error:
            print(f"  {error!r:.200}")
            return error

    run("pay", [card("charge", 9000)])
    asked = back(20) if trip == "declined" else book("seat", 300, FLIGHT)
    run("change", [asked, back(9000)] if trip == "declined" else [back(9000)], run("change", [asked]).approval)
    if rig.shop.paid(trip) != 9000:
        return f"a yes to {abs(asked['amount'])} has given 9,000 back, and {len(rig.listed(trip))} are listed"


main(in_each(("declined", "flight"), scenario))
