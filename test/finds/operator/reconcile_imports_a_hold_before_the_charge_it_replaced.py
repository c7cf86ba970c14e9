"""O707. After the backup a room is charged, partly refunded and upgraded, and a hold takes the charge's place. `reconcile --apply` must
record it all, and the upgrade's retry must capture 370. --control: a charge takes its place.
--stay: a second stay is booked and cancelled, and the first is then extended over its nights."""

import sys

from lib.trips import CONTROL, Trip, main


def stays(trip):
    trip.step("stay", lambda a: trip.book(a, 300, (1, 3)))
    trip.back_up()
    trip.step("second", lambda a: trip.book(a, 200, (8, 9) if CONTROL else (3, 5)))
    trip.step("drop", lambda a: a.cancel(trip.hotel.lines[1]["token"]))
    longer, first = trip.il.Intent("lodging", span=(1, 5)), trip.hotel.lines[0]["token"]
    trip.step("extend", lambda a: trip.hotel.call(a, longer, purpose="add", key="longer", amount=150, of=first))
    if trip.recover():
        return f"no run records the second stay, and the task lists {trip.listed()}"


def scenario(binary):
    trip = Trip(binary)
    if "--stay" in sys.argv:
        return stays(trip)

    def begun(attempt):
        trip.book(attempt, 450), trip.charge(attempt) if CONTROL else trip.hold(attempt)

    def upgrade(attempt):
        begun(attempt), CONTROL or trip.capture(attempt, releases_rest=True)

    trip.step("stay", lambda a: trip.book(a, 300))
    trip.back_up()
    trip.step("pay", trip.charge)
    trip.step("chat", lambda a: trip.refund(a, "case-1", 80))
    trip.unfinished("upgrade", begun)
    code, refusal = trip.recover(), trip.retry("upgrade", upgrade)
    if code or refusal or trip.bank.net("trip") != 370:
        return f"reconcile exits with {code}, {trip.bank.net('trip')} is paid, the task lists {trip.listed()}, and retries end with: {refusal}"


main(scenario)
