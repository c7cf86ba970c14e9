"""O790. After the backup a step cancels a room, and the hotel's statement has that cancellation as pending. After `reconcile --apply` and
the release, a later step must not be handed the room. The next statement must record the cancellation. --control: it is final at once."""

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: trip.book(a, 300))
    trip.back_up()
    trip.step("call-off", lambda a: a.cancel(trip.hotel.lines[0]["token"]))
    cancellation = trip.hotel.lines[1]
    cancellation["status"] = "succeeded" if CONTROL else "pending"
    trip.recover()
    if not trip.retry("rebook", lambda a: trip.book(a, 300)) and trip.hotel.net("trip") != 300:
        return (
            f"a step is handed the room, the hotel has {trip.hotel.story('trip')}, and the task lists {trip.listed()}"
        )
    cancellation["status"] = "succeeded"
    trip.reconcile(trip.hotel)
    if (refusal := trip.retry("rebook", lambda a: trip.book(a, 300))) or trip.hotel.net("trip") != 300:
        return f"once it is final, the hotel has {trip.hotel.story('trip')}, and retries end with: {refusal}"


main(scenario)
