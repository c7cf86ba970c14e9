"""O710. O604 again. After a restore, the hotel's statement has a swap's new room, and the old one's cancellation as pending. The old room
is DISPUTED. The next statement has only that cancellation, now final. The swap's retry must not book again. --control: no next statement."""

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: trip.book(a, 300))
    trip.back_up()
    trip.unfinished("upgrade", lambda a: trip.book(a, 450))
    cancellation = trip.hotel.lines[2]
    cancellation["status"] = "pending"
    trip.recover()
    if not CONTROL:
        trip.since = cancellation["at"] = cancellation["at"] + 1
        cancellation["status"] = "succeeded"
        trip.reconcile(trip.hotel)
    trip.retry("upgrade", lambda a: trip.book(a, 450))
    if trip.hotel.net("trip") != 450:
        return f"the hotel has {trip.hotel.story('trip')}, and the task lists {trip.listed()}"


main(scenario)
