"""O711. After the backup one step books a room and swaps it for a suite. Its worker dies before the charge. The retry repeats both calls,
and must finish with no new booking and 450 paid. --half: the first room is not yet cancelled, and the suite's line has `replaces`.
--control: the cluster is not lost."""

import sys

from lib.trips import CONTROL, Trip, main, tool


def scenario(binary):
    trip = Trip(binary)

    def booked(attempt):
        trip.book(attempt, 450, if_differs="swap", replaces=trip.book(attempt, 300).claim.token)

    trip.back_up()
    booked(trip.ledger.begin("trip", "stay"))
    if "--half" in sys.argv and not CONTROL:
        first, suite, _ = trip.hotel.lines
        trip.hotel.lines.pop(), first.pop("cancelled")
        suite["replaces"] = first["token"]
    code = tool(trip.cluster, "fence", "trip", "stay/1", "--note", "dead")[0] if CONTROL else trip.recover()
    refusal = trip.retry("stay", lambda a: (booked(a), trip.charge(a)))
    if refusal or trip.hotel.story("trip").count("book") > 2:
        return f"reconcile exits with {code}, the hotel has {trip.hotel.story('trip')}, the task lists {trip.listed()}, and retries end with: {refusal}"


main(scenario)
