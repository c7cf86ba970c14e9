"""U701. After the backup a step swaps a room of 300 for one of 450, charges that, and dies. The hotel's statement has the old room's
cancellation as pending, and the new room's line has `replaces`, as the manual asks. The retry must not charge again.
--control: the cancellation is final."""

from trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))
    trip.back_up()

    def change(attempt):
        trip.book(attempt, 450), trip.charge(attempt)

    trip.unfinished("change", change)
    old, new, cancellation = trip.hotel.lines
    new["replaces"], cancellation["status"] = old["token"], "succeeded" if CONTROL else "pending"
    trip.recover()
    trip.retry("change", change)
    if trip.bank.net("trip") != 450:
        return f"the bank has {trip.bank.story('trip')}, and the task lists {trip.listed()}"


main(scenario)
