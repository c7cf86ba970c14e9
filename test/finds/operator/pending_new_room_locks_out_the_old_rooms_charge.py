"""O719. O713 again. After the backup a room is charged, and is then replaced by one that the hotel has yet to confirm. Once it has, the
replacing step's retry pays, and 450 must be paid in all. --control: the new room is final on the statement."""

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)

    def moved(attempt):
        trip.book(attempt, 450, if_differs="replace", pending=not CONTROL)

    trip.step("stay", lambda a: trip.book(a, 300))
    trip.back_up()
    trip.step("pay", trip.charge)
    trip.unfinished("upgrade", moved)
    trip.recover()
    room = trip.hotel.lines[-1]
    room["status"] = "succeeded"
    trip.ledger.report(room["token"], "confirmed", receipt=room["id"])
    trip.retry("upgrade", lambda a: (moved(a), trip.charge(a)))
    if trip.bank.net("trip") != 450:
        return f"the bank has {trip.bank.story('trip')}, and the task lists {trip.listed()}"


main(scenario)
