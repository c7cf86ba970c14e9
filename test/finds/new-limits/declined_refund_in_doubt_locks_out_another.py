"""U707. A refund is under way at the backup, and the bank declines it. A later step refunds 30 for another case. After the restore that
step's retry must not refund again. --room: a room is under way and is declined, and the later step books other nights and charges them.
--control: the backup is made before the declined call."""

import sys

from trips import CONTROL, Trip, main

ROOM = "--room" in sys.argv


def scenario(binary):
    trip = Trip(binary)
    il, shop = trip.il, trip.hotel if ROOM else trip.bank
    add, find = shop.add, shop.find_or_bar

    def decline(**line):
        shop.add = add
        add(**line)["status"] = "failed"
        raise il.Declined("no")

    def declined(attempt):
        shop.add, before = decline, None if CONTROL else trip.back_up
        trip.book(attempt, 200, (1, 3), before=before) if ROOM else trip.refund(attempt, "a", 80, before=before)

    def later(attempt):
        (trip.book(attempt, 300, (5, 7)), trip.charge(attempt)) if ROOM else trip.refund(attempt, "b", 30)

    def find_unless_failed(claim):
        return None if shop.by_token.get(claim.token, {}).get("status") == "failed" else find(claim)

    shop.provider = il.Provider(shop.name, check=il.checks.fencing(find_unless_failed), cancel=shop.cancel)
    ROOM or trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))
    CONTROL and trip.back_up()
    trip.run("trip", "first", declined)
    trip.step("later", later)
    made = trip.bank.story("trip")
    trip.recover()
    trip.retry("later", later)
    if trip.bank.story("trip") != made:
        return f"the bank had {made}, and has {trip.bank.story('trip')}. The task lists {trip.listed()}"


main(scenario)
