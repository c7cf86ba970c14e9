"""U703. After the backup a step books a room and dies, and the hotel cancels that room. The next attempt books another, and dies too.
After the restore, an attempt asks for the first room with `keep`. It must not be handed the cancelled one. --control: the cluster is not lost."""

from trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.back_up()
    trip.unfinished("stay", lambda a: trip.book(a, 300, if_differs="keep"))
    gone = trip.hotel.lines[0]
    trip.hotel.add(purpose="cancel", of=gone["id"], amount=300, task="trip")
    trip.ledger.report(gone["token"], "ended", task="trip")
    trip.unfinished("stay", lambda a: trip.book(a, 450, if_differs="keep"))
    CONTROL or trip.recover()
    handed = []
    trip.retry("stay", lambda a: handed.append(trip.book(a, 300, if_differs="keep").receipt))
    if gone["id"] in handed:
        return f"the hotel has {trip.hotel.story('trip')}, and the retries are handed {handed}"


main(scenario)
