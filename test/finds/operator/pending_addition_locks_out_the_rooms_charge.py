"""O713. After the backup a room is charged, and then gets an addition that the hotel has yet to confirm. Once it has, the paying step's job
comes again, and must not charge again. --control: the addition is final on the statement."""

from lib.trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: trip.book(a, 300))
    trip.back_up()
    trip.unfinished("pay", trip.charge)

    def extra(attempt):
        trip.hotel.call(attempt, trip.room, purpose="add", key="parking", amount=50, pending=not CONTROL)

    trip.unfinished("extra", extra)
    trip.recover()
    addition = trip.hotel.lines[1]
    addition["status"] = "succeeded"
    trip.ledger.report(addition["token"], "confirmed", receipt=addition["id"])
    trip.retry("pay", trip.charge)
    if trip.bank.net("trip") > 350:
        return f"the bank has {trip.bank.story('trip')}, and the task lists {trip.listed()}"


main(scenario)
