"""U709. As U701, but the old room's cancellation becomes final during the hold, and both statements are applied again. The retry must be
handed the charge of 450, and make no call. --control: the cancellation is final at once."""

from trips import CONTROL, Trip, main


def scenario(binary):
    trip = Trip(binary)
    trip.step("stay", lambda a: (trip.book(a, 300), trip.charge(a)))
    trip.back_up()

    def change(attempt):
        trip.book(attempt, 450), trip.charge(attempt)

    trip.unfinished("change", change)
    old, new, cancellation = trip.hotel.lines
    new["replaces"], made = old["token"], trip.bank.story("trip")
    trip.lose_and_restore()
    for cancellation["status"] in ["pending"] * (not CONTROL) + ["succeeded"]:
        trip.reconcile(trip.hotel), trip.reconcile(trip.bank)
    trip.release()
    trip.retry("change", change)
    if trip.bank.story("trip") != made or trip.listed():
        return f"the bank had {made}, and has {trip.bank.story('trip')}. The task lists {trip.listed()}"


main(scenario)
