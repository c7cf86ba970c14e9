"""O709. After the backup a step moves a stay to other dates, and names the old room in `replaces`, as docs/sdk.md asks. It is lost before
its charge. The hotel's statement has the new room and the old one's cancellation. The retry must finish, with 450 paid.
--half: it is lost before the old room is cancelled. --control: the new room's line has `replaces`, which no provider knows."""

import sys

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: (trip.book(a, 300, (1, 3)), trip.charge(a)))
    old = trip.hotel.lines[0]

    def moved(attempt):
        trip.book(attempt, 450, (7, 9), replaces=old["token"])

    trip.back_up()
    trip.unfinished("move", moved)
    if "--half" in sys.argv:
        trip.hotel.lines.pop(), old.pop("cancelled")
    if CONTROL:
        trip.hotel.lines[1]["replaces"] = old["token"]
    code, refusal = trip.recover(), trip.retry("move", lambda a: (moved(a), trip.charge(a)))
    if refusal or trip.bank.net("trip") != 450:
        return f"reconcile exits with {code}, the hotel has {trip.hotel.story('trip')}, the task lists {trip.listed()}, and retries end with: {refusal}"


main(scenario)
